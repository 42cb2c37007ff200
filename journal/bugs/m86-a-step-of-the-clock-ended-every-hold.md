# M86: a step of the source's clock ended every hold for good

**Found by** an independent test of the fix of [M70](m70-held-for-good.md), on real daemons.

**How it showed.** A source's clock stepped a day forward, and back six minutes later. None of its 2,100 readings was held any more, and it refused 450 of 450 new ones. 0.6.0 refused none.

**Cause.** A receipt lapsed by the wall time alone, and a lapse is written to the flash. The checker of histories had been given an allowance for jumps, which excused just this.

**Fix.** The wall time makes a receipt lapse only while the clock is not in doubt, and from an hour after any gap in it. Until then a receipt that seems too old only proves nothing, and counts again once the step is undone. The checker's allowance is gone.

**Cost.** While a step stands, a full source refuses readings, since the step may be an outage that has come to light.

**Test.** `test_a_step_of_the_clock_ends_no_hold_once_it_is_undone` in `tests/device/test_held_fates.py`.
