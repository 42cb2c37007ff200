# Keeping the clock's setting hid a mote from the drone

**Who found it.** A second independent test of the daemon's mends.

**How it showed.** A mote whose syncs took a second to fail, and whose clock the drone set, gave none of its 40 readings.

**The cause.** The [mend that brought `clock.txt`](clock-set-in-ram-only.md) tried the flash again before every reply to the drone.

**The fix.** A visit only writes the file, once for each change. Trying the flash again is left to the daemon's tending.

**The test.** `tests/device/test_clock_setting.py::test_the_drone_is_not_kept_waiting_for_a_flash_that_has_failed`.

**What it cost.** None.
