# Tests replaced when records came to name their origin

See [the decision](../records-name-their-origin.md). Paths are under `tests/sites` unless they say otherwise.

| test | why | now |
| --- | --- | --- |
| `test_turns.py`, all but three | They test `taken_until` and `keep` by stamps, which now applies only to records of 0.5.0. | Unchanged in `test_earlier_rows.py`, on records packed as 0.5.0 packed them. |
| its two expected failures of T57 with `taken_until` | Mended for new records. For old ones it is a limit of the design. | `test_origins.py::test_a_correction_withdraws_just_the_rows_before_it_under_any_clock`, with leads from −90 to 240 hours and both keys. |
| its expected failure of T57 with `keep` | It asked for the later of two values across a restart that no flight saw. The opposite order gives the same readings. | `test_across_a_restart_only_a_flight_or_a_revision_orders_rival_values` requires a conflict there, and that the advice mends it. The drawn test of `keep` requires the true value or a conflict. |
| `test_whose_rows.py`, the six tests of crowding | That rule applies only to records of 0.5.0. | Unchanged in `test_earlier_rows.py`. New records are held to more: every row from the ground is good. The exception is a new logger's plain table before the edit, which 0.5.0 flagged where it overlapped the old one's. It is now a limit, with a test of the message and its advice. |
| its expected failure of T64 | Mended. | `test_a_series_is_the_same_whether_the_edit_precedes_or_follows_the_old_file`. |
| tests of rows without a site file, in `test_whose_rows.py`, `test_own_rows.py`, `test_boreholes.py` and `test_fine_values.py` | Such rows join only by `unnamed_rows`. | The same checks with that key, and two new ones without it. The test of a deployment that says how to read its files runs on a flight of 0.5.0. |
| `test_own_rows.py::test_a_file_that_is_given_again_at_once…` | It required the wait for the mote's clock, and a refusal. Both are deleted. | The mended rows must be in the series with no wait, for three times of `taken_until`. |
| `test_own_rows.py::test_a_gap_of_withdrawn_records…` | It dated `taken_until` back to between two files. | The same check, with `up_to_revision` added between them. |
| `test_mishaps.py::test_an_export_without_the_site_file…` | An export now leaves a copy of the site file. | It deletes that copy too. |
| `tests/live/test_waits.py::test_rows_that_a_correction_would_withdraw…` | The refusal is deleted. | The row must go in, and be in the export after a flight. |
