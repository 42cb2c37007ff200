# M15: each restart of the system makes an expiry later (open)

**Who found it.** The mend of [early expiries](bug-m15-steps-of-the-clock.md) named it as its cost.

**How it showed.** With twenty restarts that took no time, a reading expired 106 minutes after its window, and with none 6 minutes after. Promise 3 allows only the time for which the mote was down.

**The cause.** After a restart of the system, or without `lead.txt`, nothing shows whether the time since the last saved state was a step of the clock. So none of it counts, though the mote was up for some of it.

**The fix.** None, so it is open. To count that time brings back the early expiry, which is worse. To save more often would only shorten the delay.

**The test.** `test_restarts_of_the_system_put_an_expiry_back_by_no_more_than_they_took` in `tests/device/test_fates.py`, which is expected to fail.

**What it cost.** Nothing.
