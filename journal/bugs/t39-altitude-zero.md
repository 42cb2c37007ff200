# T39: a waypoint could have the altitude 0

**Found by** an independent test of the files that people bring.

**How it showed.** Ground 35.5 m below the take-off gave an altitude that ArduCopter takes for "stay level".

**Cause.** Altitudes were rounded and written as they came.

**Fix.** One within 2 cm of 0 is written as 0.02 m.

**The rest of T39,** a raster that names no unit, has [a page of its own](t39-terrain-without-a-unit.md).

**Cost.** None.

**Tests.** `tests/plan/test_ordinary_input.py`.
