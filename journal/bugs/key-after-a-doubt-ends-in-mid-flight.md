# A mote that a missed flight had retired got the key before the operator was told

**Found by** an independent test of the drone, on real daemons.

**How it showed.** The flight after a restore was a roll call, or had sorties. Its briefing, or its second sortie, gave that mote the key in use.

**Cause.** [The key was held back](key-for-a-mote-retired-in-a-missed-flight.md) only during the doubt, which a roll call or a sortie's end can end in mid-flight.

**Mend.** The record holds it back until a flight lands, which is when `fly` warns.

**Test.** `test_a_doubt_that_ends_in_mid_flight_holds_the_key_back_until_the_landing`, in `tests/device/test_lost_records.py`.

**Cost.** A wiped or added mote waits for the next flight in these cases too.
