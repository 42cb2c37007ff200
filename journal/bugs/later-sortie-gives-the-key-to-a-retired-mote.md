# After a restore, a later sortie gave the key to a retired mote

**Found by** an independent test of the drone, on real daemons. It came with [another mend](sortie-gives-no-key.md). The second and third cases came from reading that, and were shown on a desk.

**How it showed.** A restore had lost the `--retire` of a mote that lacked the key in use.

1. One sortie met only that mote. The next met it first, and gave it the key, though the other motes would have told of the lost flight.
2. The backup was made between sorties. The next sortie gave it the key at once.
3. The operator retired it again, in a flight that was killed or started over. No flight said `RETIRED WITH THE KEY`.

**Cause.** A sortie noted that the key was owed before its flight had met anybody else. A paused flight remembered that it had met a mote with the key, which says nothing of flights that were lost since. And the warning went by the orders of the flight that landed.

**Mend.** Each sortie must itself meet a mote with the key. A paused flight carries the motes that wait, and the key is owed to them only at the landing, if no sortie has shown a missed flight. So added motes still get it. The record keeps whom the operator has retired until a flight lands.

**Tests.** `test_nor_by_being_met_first_in_a_later_sortie`, `test_it_is_named_though_the_flight_that_retired_it_never_landed` and `test_motes_that_a_sortie_meets_alone_are_given_the_key`, in `tests/device/test_lost_records.py`.

**Cost.** Motes that any sortie meets alone wait for the next flight, and `fly` says `NO KEY YET`. Before, only those of a first sortie did. The record and a paused flight each gain an optional field. [A26](a26-key-for-a-mote-retired-unawares.md) is what is left.
