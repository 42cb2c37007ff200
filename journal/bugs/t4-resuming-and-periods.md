# T4: advice that dropped a logger's rows, and a mean that was falsely complete

**Found by** an independent test of the clients.

**How it showed.** A daemon was restarted in the middle of a file whose newest row came first. Going on from the time that `sensor submit --csv` gave left out 449 of 500 rows.
And `to_xarray(every="1D")` called a day's mean of +10 `complete`, though the day's sealed −10 was lost in a gap.

**Cause.** Rows were offered by position, and the advice was a time. `complete` looked only at the hours of the profiles that were there.

**Fix.** Rows are offered from the earliest on, and the advice gives the time in the file's own zone too. A period is `complete` only if all its hours have been fetched and are `complete`.
A verdict is of the hour in which the mote took a reading, so the hours are widened by that mote's lag. For a mote that was ever handed a profile over an hour late, they are all later hours.

**Tests.** `tests/exports/test_logger_file.py`; `test_a_period_is_complete_only_if_all_its_hours_are` and `test_a_gap_may_hide_rows_of_a_loggers_old_file` in `test_analysis.py`.

**Cost.** The day of the last flight is not `complete` until the next. For a mote that is fed from files, one gap takes `complete` from all earlier periods.
The rule missed a mote whose only late profiles were lost, so it [now holds for every mote](late-profiles-in-a-gap.md).
