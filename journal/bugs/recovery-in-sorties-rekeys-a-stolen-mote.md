# A recovery in sorties gave its key to a mote that nobody had named

**Found by** an independent test of the mends of rosters and keys, on real daemons.

**How it showed.** The first sortie decoded a reading of an added mote that the survey's file lacked. The second gave that mote the key, though it had been stolen.

**Cause.** Ids that are new to a recovered record were retired only when a flight began, and not when it went on.

**Mend.** Every sortie retires them.

**Test.** `test_a_later_sortie_of_a_recovery_gives_no_key_to_an_id_that_is_new_to_it`, in `tests/device/test_lost_records.py`.

**Cost.** None.
