# A visit that broke off erased a mote's word of a missed flight

**Found by** an independent test of the drone, on real daemons.

**How it showed.** After a restore, the link faded or the drone was killed just as the only mote that knew of the lost flight took its `TimeSync`. An hour was then `complete` without a sealed reading.

**Cause.** The time of the last visit came only in the reply to the request that overwrites it.

**Mend.** The drone asks for it first, and records a missed flight before it hands anything over.

**Test.** `test_a_missed_flight_shows_though_a_visit_breaks_off_at_the_setting`, in `tests/device/test_lost_records.py`.

**Cost.** One more request and reply in each visit of a real drone.
