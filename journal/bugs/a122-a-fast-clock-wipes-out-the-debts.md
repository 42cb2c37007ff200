# A122: a flight with a fast clock wipes out the debts

**Who found it.** An independent test of the fixes to flights and deadlines.

**How it showed.** A flight kept the deadline for the sake of held pages. The next had a clock that was two days fast, and got no date. The third exited with 0 and moved the deadline, and a flight by that deadline lacked 679 readings.

**The cause.** `HeldPages.debts` drops a debt that is over a window old by the drone's clock, even if the flight does not trust that clock. No later flight looks so far back for the signs.

**The fix.** Only a flight with a date gives up an old debt. That costs nothing. A fast clock that the operator confirms with `--trust-clock` still can.

**The test.** `tests/drone/test_owed_pages.py`.
