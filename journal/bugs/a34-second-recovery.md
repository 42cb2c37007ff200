# A34: a second recovery failed half of the time

**Found by** [the recorded histories](../recorded-histories-of-the-release.md). It is mended in part.

**How it showed.** `fly --recover` with no archive ended by advising `--recover`.

**Cause.** A recovery that knows of no earlier one makes a key of the same count, and the random bits decide which is newer.

**Mend.** A recovery makes a new key above any that its first sortie meets. At first it did so only until it had sent its key to a mote, so a wiped mote at the start of the route still failed it.
It now goes back to the motes that took the outdone key. One that it cannot reach counts as lacking the key, so it is left off the roster, and is named for `--give-key`. At first only the next flight named it, which an independent test found.
That test also found that a recovery whose first sortie was killed took the lost archive's visits for a missed flight. One that goes on is now dated by its take-off.
A later test found the same after a recovery with a slow clock. The record now keeps the visits of which an undated recovery was told. To date it by the latest of them would have let an earlier fast clock excuse a missed flight.

**Still open.** A higher key that only a later sortie meets still ends the recovery, and a second flight recovers. That key may be of another team's recovery since the first sortie, which knows of a theft that this operator's list does not.
A mote cannot show which it is: a flight whose clock is in doubt hands out keys and leaves no date, and the key is put to use through its neighbours. To surpass it could give a thief the new key, so the drone asks for the operator's word again.
The time in place of some random bits would order the keys only while every clock is right, and two copies of a record could then make the same one more easily.
The clock now gives the *count* a floor instead, of one for each three hours, and all the random bits stay. A later recovery so has the higher key unless the earlier one had to leap, which adds two days, or a clock was wrong. The order is then as arbitrary as it always was.
The roster's version has no such floor, as an independent test showed. So a later sortie still stops at a roster that was made since the earlier recovery, which it cannot tell from another team's since the first sortie.

That mend at first broke every recovery of a live mesh, whose drone notes no keys given, so that all seemed outdone. `tests/live/test_resuming.py` showed it.

**Cost.** Such a recovery waits once more for motes, for up to `--wait`.

**Tests.** `tests/device/test_recovering_twice.py`, `tests/device/test_drawn_recoveries.py`, of which 100 seeds passed, and `tests/known/test_recovering_in_sorties.py`.
