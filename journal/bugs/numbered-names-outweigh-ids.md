# With boreholes called 1 to n, a sheet's ids were ignored

**Found by** an independent test of the later mends of the archive, layouts and `watch`.

**How it showed.** A sheet of `id,name,longitude,latitude` said that two motes stood in each other's holes. `fly --trust-layout` exited 0, and corrected nothing.

**Cause.** An id that was another mote's name counted as a team's own number, even in a row that had a name of its own. And a new name that equalled its mote's id counted as none, so the old one stayed.

**Fix.** Only an id that stands alone is held against the names, and a name that equals its id is dropped only after the layouts are merged. A sheet of just the swapped rows, which was dropped as silently, could be either kind, and is refused with both ways on.

**Test.** `test_a_sheet_with_the_motes_ids_corrects_names_that_are_numbers_too` in `tests/geo/test_gis_inputs.py`.

**Cost.** None.
