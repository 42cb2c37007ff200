# M15: steps of the clock still expired readings early

**Who found it.** An independent test of the mends of M10, M13 and M15, with real daemons.

**How it showed.** Steps of 200 s expired a reading 55 minutes early. Three of 9 minutes, each during a restart, expired one 11 minutes early.

**The cause.** The daemon judged from its last timer which steps had passed for time, and the mote from its last call. A boot counts up to 12 minutes on the clock's word, and the daemon's count began anew.

**The fix.** `device/gain.py` holds the mote's monotonic time itself against the uptime, and keeps its lead in `lead.txt`.

**The test.** `test_steps_of_the_clock_expire_no_reading_early` in `tests/device/test_fates.py`.

**What it cost.** A small file, which is written when the lead has moved by ten seconds. If it is lost or the system restarts, nothing shows how much of a short outage was a step, so none of it counts. An expiry is then late by up to eight minutes more than the mote was down, each time.
