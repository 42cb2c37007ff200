# A recovery whose key was declined excused every strange roster

**Found by** an independent test of the drone, on real daemons. It came with [another mend](missed-flight-while-a-recovery-waits.md).

**How it showed.** A missed flight showed while a recovery's key waited, and the survey went on under the old key. A later restore lost a roll call. The motes that it had written off showed its roster, yet counted, and an hour was `complete` without a sealed reading.

**Cause.** A strange roster at a mote that lacks the recovery's key was taken to be from before the recovery. Once that key was taken back, all motes lacked it.

**Mend.** At first the record noted that the key was declined. [A rule that needs no such note](waiting-recovery-excuses-later-rosters.md) has replaced that.

**Test.** `test_a_recovery_whose_key_was_declined_excuses_no_strange_roster`, in `tests/device/test_lost_records.py`.

**Cost.** A mote that such a recovery never met, and that has a higher roster, calls for a second `--recover`. One more field in the record.
