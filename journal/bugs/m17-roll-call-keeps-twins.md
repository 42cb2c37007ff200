# M17: a roll call kept twins that only relay, so nothing sealed

**Who found it.** An independent test of [the mend for a twin that is never sure](m4-untold-twin.md), on daemons.

**How it showed.** Two motes of eight had each found a twin. A roll call kept all eight, and every later reading expired. No `status` had a trouble.

**Cause.** Such a mote answers the drone but casts no vote, so it stayed a member that was absent from every round. The drone was not told why.

**Mend.** The mote says that it is a twin in its `FreshnessReport` and in `sensor status`. Every flight names it, with the way on, and a roll call leaves it out. Once its flash is erased it rejoins like any wiped mote.
It also starts no round any more, since its flash knows neither the round before nor how much room the others have.

**Cost.** One byte in a `FreshnessReport`. A roll call does not stand if half of the roster are such twins.

**Test.** `tests/mote/test_twins.py`: `test_a_roll_call_lets_sealing_go_on_without_twins_that_only_relay` and `test_a_twin_starts_no_round`.
