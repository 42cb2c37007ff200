# After days of uptime a step of the clock did not end a run

**Who found it.** An independent test of the clocks, with real daemons.

**How it showed.** After six days of uptime a clock stepped by 100 s, and a right time was `corrected` into one that was 116 s out.

**The cause.** The allowance for drift grew from the first check on, even for the system's clock, which has the uptime's crystal.

**The fix.** The system's clock gets no allowance. A co-processor's gets it from one check to the next, and what it does not use is not saved up.

**The test.** `test_nor_after_days_of_uptime` and `test_a_second_crystal_may_drift_for_days_and_a_step_still_shows` in `tests/device/test_fates.py`.

**What it cost.** Small steps of the system's clock that add up to ten seconds end a run too.
