# After `--recover` the next flight was overdue since the first window

**Found by** an independent test of the drone, on real daemons.

**How it showed.** Flights had been on time until hour 20, and `fly` said `OVERDUE since hour 6`.

**Cause.** The deadline is reckoned from the covers, and [all had been voided](old-archive-keeps-false-covers.md).

**Mend.** The record keeps the last take-off that had been sure of its window. It bears on the deadline only.

**Test.** `test_a_recovery_does_not_make_the_next_flight_overdue`, in `tests/device/test_lost_records.py`.

**Cost.** None is known.

**What is left** is [A27](a27-overdue-for-a-window-after-a-recovery.md).
