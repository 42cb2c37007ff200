# A backup of a fast flight, or of an unfinished recovery, saw no missed flight

**Found by** an independent test of the rules for a missed flight, on real daemons.

**How it showed.** The lost flight had retired a mote. After the restore `--new-key` gave that mote the key, with no warning.

**Cause.** Every visit before a mote's last setting was excused, and a fast flight's settings are brought back to now. So was every visit until a recovery's unknown rosters closed.

**Mend.** A setting excuses only its own visit. A recovery excuses the visits before its first dated flight, and all until its key is in use.

**Test.** `test_a_backup_of_an_odd_flight_still_sees_what_it_has_missed`, in `tests/device/test_lost_records.py`.

**Cost.** If the lost archive's last flight had a fast clock, a mote that the recovery missed may later raise a needless `MISSED FLIGHT`. A recovery by an earlier release has no date, and keeps the wide excuse.
