# A sortie that met only motes without the key never gave it

**Found by** an independent test of the drone, on real daemons. It came with [another mend](key-for-a-retired-mote-met-first.md).

**How it showed.** After a change of key, added motes had a sortie to themselves. Three roll calls left them cut off, and none said so. Flights that landed at a signal did the same.

**Cause.** A sortie forgot that an earlier one had met a mote with the key. And only a flight that had met one, or came to its end, noted to whom it owed the key.

**Mend.** A paused flight remembers the first, and every sortie notes the second. [A later mend](later-sortie-gives-the-key-to-a-retired-mote.md) takes back the first, and leaves the second until the landing.

**Test.** `test_motes_that_a_sortie_meets_alone_are_given_the_key`, in `tests/device/test_lost_records.py`.

**Cost.** Motes that a first sortie meets alone wait for their next visit. A paused flight's record gains a field.
