# A survey's own layout was refused

**Found by** an independent test of the mends of T3 to T5.

**How it showed.** `export --places` refused the sheet with ids 0, 10, 20 that the survey was made from, an export's own `motes.geojson`, and waypoints named 0, 1, 2.

**Cause.** T3's mend took any file with an id 0 for one of motes' ids, read no `mote` from a layer, and let ids stand in for names only if some mote had a name.

**Fix.** A file whose rows are all known by name, and which has a number that cannot be its mote's id, goes by name. `mote` is read as an id, and ids stand in always.

**Test.** `test_the_file_that_a_survey_was_made_from_is_taken_again_in_any_order` in `tests/geo/test_gis_inputs.py`. `test_an_exports_own_points_are_taken_as_a_layout` in `tests/exports/test_export.py`.

**Cost.** None.
