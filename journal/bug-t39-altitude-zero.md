# T39: a waypoint could have the altitude 0

**Found by** an independent test of the files that people bring.

**How it showed.** Ground 35.5 m below the take-off gave an altitude that ArduCopter takes for "stay level".

**Cause.** Altitudes were rounded and written as they came.

**Fix.** One within 2 cm of 0 is written as 0.02 m.

**Wrong guesses, and what is left.** A raster that names no unit, and whose values could be heights, still passes: a map of 272 K is a plain at 272 m. Only the user can tell. `tests/known/test_files.py` shows it.

**Cost.** None.

**Tests.** `tests/plan/test_ordinary_input.py`.
