# A geocentric layout was put on the equator

**Found by** an independent test of the clients.

**How it showed.** A layout in EPSG:4978 at 46.8° N was exported at 0° N.

**Cause.** Heights are dropped before the transformation, and in that system Z is no height.

**Fix.** A layout or an outline in a geocentric system is refused, with the command that turns it into degrees.

**Test.** `test_a_geocentric_layout_is_refused_until_it_is_in_degrees` in `tests/geo/test_gis_inputs.py`. It runs that command.

**Cost.** One more step for such a file.
