# A period was complete before it had ended

**Found by** an independent test of the mends of T3 to T5.

**How it showed.** After a flight early in a day's last hour, the day's mean was −10 and `complete`. After the next it was 0.

**Cause.** The hour of the last take-off counted as fetched in whole.

**Fix.** A period must have ended by that take-off.

**Test.** `test_a_period_is_complete_only_if_all_its_hours_are` in `tests/exports/test_analysis.py`.

**Cost.** None.
