# Motes told a backup of a flight that it lacked, and it still said `complete`

**Found by** an independent test of the operator's tools, on real daemons.

**How it showed.** A backup from two flights before was restored, and met only a quorum of motes that the last had written off. They told it of a later visit than its own last flight. It counted them, and called an hour `complete` without a sealed reading.

**Cause.** Only a strange roster or key showed that an archive was old, and those who are written off have neither.

**Mend.** A visit that falls in none of the archive's flights puts its roster in doubt. Nobody counts until over half of the members have been met with no later roster, since a roll call would have heard one of those. That proved too little, and [now takes nearly all](most-motes-uphold-a-backup.md).

**Test.** `test_a_backup_that_has_missed_a_flight_counts_nobody_until_most_motes_uphold_it` and the one after it, in `tests/device/test_lost_records.py`.

**Cost.** After a restore, a flight over less than half of the basin confirms nothing.
