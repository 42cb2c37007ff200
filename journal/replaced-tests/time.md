# Tests that changed when wrong clocks began to mark their readings

Promise 4 now says that a reading which a wrong clock may have touched has its true time, or is marked with bounds ([why](../true-or-marked-times.md)). No seed, timing or workload was changed.

| test | change | reason |
| --- | --- | --- |
| `device/test_lost_setting.py`, the helper `dating_of` | A row counts as "corrected" if a visit moved it to within a minute of its true time, though its `dating` is now `in doubt`. It also requires that every row in doubt has bounds that hold its true time, and that no other row has any. | A measured step no longer proves a time. Each test that uses the helper expects the same list as before. |
| `test_a_time_that_cannot_be_corrected_is_marked_in_every_export` | 30 readings are in doubt, and not 1. It also checks the bounds in CSV, Parquet and NetCDF. | 27 of them were stamped five hours out before the first visit, and the old test required them to be unmarked. |
| `known/test_fast_crystal.py` (M39) | Moved to `test_lost_setting.py` as `test_a_crystal_that_is_far_out_leaves_each_time_within_its_bounds`, with both signs, with and without the reboot, and eight readings. | It is mended. |
| `drone/test_numbered.py::test_a_clock_that_was_slow_does_not_end_an_outage_early` | The silence runs from visit to visit, and not from the last reading to the boot. | The uptime of a clock that was found wrong may be wrong too. The new silence contains the old one. |
| `test_nor_does_it_cost_the_proof_of_readings_from_before_its_jump` | Replaced by the same history with a right clock, which must keep that proof. | It required that stamps from before the restart be taken as true, though the visit cannot tell in which boot the clock went wrong. |
| `exports/test_export.py::test_survey_hours_become_utc_times` | Four more empty cells. | The new columns. |
| `exports/test_selections.py::test_payloads_that_are_unpacked_at_once…` | A reading that its source marked is given bounds. | The archive now gives every such reading bounds, and the columns are read from those. |
| `device/board.py` | Follows the new names. | No assertion is in it. |
