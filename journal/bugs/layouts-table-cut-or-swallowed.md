# A layout's CSV lost a row, or the end of a number

**Found by** an independent test of the clients, as a lead. Tests showed both.

**How it showed.** A file that was cut within its last latitude put a mote 90 km off. Two ditto marks (") in a column of notes dropped a borehole. Neither was noticed.

**Cause.** Only a logger's file had to end with a line break. And to a reader of CSV, all between two quotes is one cell.

**Fix.** A layout must end with a line break too. Any CSV is refused if a cell runs on into a line with as many commas as a row.

**Cost.** A layout that was typed with no last line break is refused until it has one, also a survey's `motes.csv` before a flight.
That at first refused a scenario's `id,x,y` too, which 0.2.0 had run, as an independent test of this fix found. It is taken again, so a cut in its last number goes unnoticed. `survey new --layout` and `plan` still refuse such a table.

**Tests.** `test_a_table_that_may_be_cut_within_its_last_place_is_refused`, `test_but_a_scenarios_table_of_metres_needs_no_last_line_break` and `test_ditto_marks_swallow_no_borehole`.

**Since 0.3.0.** Such a layout is taken again, since many editors save one so. A warning gives the last number as it was read, so a cut is no longer silent, but it is not refused either. `test_a_scenarios_table_needs_no_last_line_break` in `tests/geo/test_which_mote.py` holds the warning.
