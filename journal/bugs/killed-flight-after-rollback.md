# A flight that died as it set a rolled-back mote left wrong times stamped

**Who found it.** An independent test of the clocks, with real daemons.

**How it showed.** The drone was killed just after the mote had taken the time. A reading was then exported two hours out, as `stamped`.

**The cause.** Only the reply to the setting showed that the mote had forgotten a visit, and the setting wiped that sign out.

**The fix.** If a mote that was set before is over a minute out, the drone asks first, and keeps the correction and the doubt before it sets the clock. If that setting never arrives, the run goes on, and the next visit's correction replaces the shorter one.

**The test.** `test_a_flight_that_dies_as_it_sets_a_rolled_back_mote_leaves_no_time_wrong` in `tests/device/test_lost_setting.py`.

**What it cost.** One more request in such a visit.
