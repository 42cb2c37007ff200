# A second slow clock erased the correction of the first

**Found by** an independent test of the mends of the archive, on real daemons.

**How it showed.** Flights that were slow, right, slow and right left an hour `complete` without a sealed reading.

**Cause.** The second slow flight took the right one to have been fast, and dropped its spell. The next spell then began after the date that was wrong.

**Mend.** A spell is kept when its lag falls to nothing, and a new spell starts with any that reaches its own start.

**Test.** `test_a_second_slow_clock_does_not_erase_what_was_shown_of_the_first`, in `tests/device/test_flight_mishaps.py`.

**Cost.** None.
