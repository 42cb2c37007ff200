# A recovery whose key waited excused later rosters

**Found by** an independent test of the drone, on real daemons.

**How it showed.** A backup from while a recovery's key waited was restored, after later flights had declined that key and called the roll. Or an earlier drone had declined it. Motes showed the lost roll call's roster, yet counted, and an hour was `complete` without a sealed reading.

**Cause.** Any strange roster at a mote that lacked the recovery's key was taken to be from before the recovery. [The note that the key was declined](declined-recovery-excuses-rosters.md) was lost by a restore or an upgrade.

**Mend.** That note is gone. Such a roster is excused only by the sortie that recovers, or if its version is below the recovery's, or while the recovery's key is in use. That the mote has had no visit since would not do, as it takes rosters from its neighbours.

**Test.** `test_a_backup_from_while_a_recovery_waits_excuses_no_later_roster`, in `tests/device/test_lost_records.py`.

**What a test of this mend found.** No recovery's version can be above a forged one of 32,768 or more, so a recovery in sorties never got past it. No record makes such a version unless a key was stolen, so it was excused too, [which went too far](own-high-roster-passes-for-forged.md) (`test_a_recovery_in_sorties_gets_past_a_roster_that_is_too_high_to_be_the_drones`).

**Cost.** A lost roster with the recovery's version or a higher calls for a second `--recover`, if it is first met after that sortie and the recovery's key is not the one in use. In the middle of a flight's sorties that takes `--start-over`. It costs the verdicts since the first. An earlier release's recovery did not note its version, so there this holds for any lost roster.
