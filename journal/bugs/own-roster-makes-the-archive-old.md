# After a recovery, an added mote made the only archive `OLD`

**Found by** an independent test of the mends of the archive, on real daemons.

**How it showed.** A mote was added with a plain `--roll-call`, and reinstated at the next flight, as the drone advises. That flight and all later ones said `OLD ARCHIVE`.

**Cause.** The mote had the archive's own roster and no key, and the ids of that roster were taken for ones that the recovery had overlooked.

**Mend.** Ids prove nothing if the mote holds one of the archive's own rosters, and the archive's roll calls have heard as many.

**Test.** `test_a_mote_that_is_reinstated_after_a_recovery_shows_no_ids_but_the_archives_own`, in `tests/device/test_lost_records.py`.

**Cost.** None.
