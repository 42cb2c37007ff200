# `--recover` did not recover an archive that had been restored before

**Found by** an independent test of the drone, on real daemons.

**How it showed.** The newest archive was lost, and the backup had once missed a flight. `--recover` exited 0, and an hour was `complete` without a sealed reading.

**Cause.** After a missed flight the option only changed the key. The drone guessed which was meant, and only the operator can know.

**Mend.** `--recover` always recovers. The change of key is `--new-key-for`, which is refused while the archive is old or in doubt.

**Test.** `test_a_recovery_vouches_for_nothing_though_an_earlier_doubt_has_ended`, in `tests/device/test_lost_records.py`.

**Cost.** Whoever still gives `--recover` for the key alone loses the earlier verdicts.
