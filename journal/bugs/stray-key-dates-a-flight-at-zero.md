# A stray key at a mote that the backup had never met cost every verdict

**Found by** an independent test of the drone, on real daemons.

**How it showed.** A restore lost a `--new-key` that had fallen short. All earlier hours turned `unconfirmed` for good, though no mote was wiped.

**Cause.** The missed flight was dated by the archive's last visit to that mote, so at hour 0, and every flash seemed newer than it.

**Mend.** The mote's own word of that visit is [now asked first](setting-erases-the-missed-flight.md). The earliest possible time is used only if the lost flight did not set its clock.

**Test.** `test_a_stray_key_at_a_mote_that_the_backup_never_met_costs_no_verdict`, in `tests/device/test_lost_records.py`.

**Cost.** None is known.
