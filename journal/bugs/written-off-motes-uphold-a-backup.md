# Retiring motes that a lost roll call had taken in gave a false `complete`

**Found by** an independent test of backups, on real daemons.

**How it showed.** Four motes were written off before a backup. A lost roll call took them in again and told only them. They sealed a reading behind a partition, and died. After the restore they were retired, and the hour was `complete` without it.

**Cause.** Retired motes that the backup's roster lacked were taken to have held no later roster. But the missed flight may have taken them in, or even reinstated them.

**Mend.** That excuse is deleted.

**Test.** `test_motes_that_a_backup_has_written_off_may_have_held_a_missed_roster`, in `tests/device/test_lost_records.py`.

**Cost.** Once more than half a quorum of a survey's motes are retired, a restore that loses a flight makes the earlier hours `unconfirmed` for good ([A24](a24-motes-added-after-a-missed-flight.md)).
