# A restored survey folder overlooked the motes that were added since

**Found by** an independent test of the rules for a missed flight, on real daemons.

**How it showed.** Archive and `survey.toml` were restored from before `provision --add`. `fly` said `MISSED FLIGHT`, and yet an hour was falsely `complete`.

**Cause.** Only the ids of the old file were counted as possible holders of a missed roster.

**Mend.** While a flight is missed, a mote that knows of more ids than the file proves the archive old. `--recover` then demands those ids.

**Test.** `test_a_backup_is_old_if_the_missed_flight_knew_of_more_motes`, in `tests/device/test_lost_records.py`.

**Cost.** It takes a recovery, even if the newest file is found afterwards.
