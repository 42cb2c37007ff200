# M87: a board that lost the time of an outage erased readings that no mote held

**Found by** an independent test of the fix of [M70](m70-held-for-good.md), on real daemons.

**How it showed.** A source with no real-time clock was down for 30 hours, in which the shares of its 1,650 held readings left the window. It still called them held, and erased 598, which no flight brought home.

**Cause.** Receipts were dated by a clock that the mote itself had in doubt.

**Fix.** A receipt from before such an outage proves nothing until the drone has set the clock.

**Test.** `test_a_board_that_lost_the_time_of_an_outage_calls_nothing_held_until_it_learns_that_time` in `tests/device/test_held_fates.py`.
