# After a forged roster just below 32,768, the drone's own later ones passed for forged

**Found by** a reading of [an earlier mend](waiting-recovery-excuses-later-rosters.md). It was then shown on a desk and on real daemons.

**How it showed.** A recovery leapt over a forged roster of version 32,760. A backup from while a recovery's key waited was later restored. Motes showed a lost roll call's roster, `fly` did not say `OLD ARCHIVE`, and an hour was `complete` without a sealed reading.

**Cause.** Any strange roster of 32,768 or more was excused, as one that no copy of the record could have made. But a recovery goes 16 above what it meets, and later roll calls count on from there.

**Mend.** No version is excused for its height. The record keeps the digests of such rosters as it is shown them. Each is either excused then on another ground, or makes the archive old until a recovery, so only those from before a recovery are excused later. Another limit would not do, since a roster just below any limit must be leapt over. Nor would a look at the recovery's own version, since a later copy may be the one that leaps.

**Tests.** `test_a_forged_roster_does_not_make_the_drones_later_ones_pass_for_forged` and `test_a_high_roster_that_only_a_later_sortie_meets_takes_one_more_recovery`, in `tests/device/test_lost_records.py`.

**Cost.** One optional field in the record. Such a roster that is first met after a recovery's first sortie calls for a second `--recover`, as a lower one does. So may one that only an earlier release's recovery had met, while its key waits.
