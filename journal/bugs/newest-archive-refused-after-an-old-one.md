# After `OLD ARCHIVE`, the newest archive was refused as `--out`

**Found by** an independent test of the rules for a missed flight, on real daemons.

**How it showed.** `fly` said to fly with the newest archive, and then refused that for lacking the old one's last flight.

**Cause.** The check for a stale copy compared only take-offs.

**Mend.** An archive that a mote has shown to be old bars no other.

**Test.** `test_the_newest_archive_is_taken_once_the_noted_one_has_proved_old`, in `tests/device/test_lost_records.py`.

**Cost.** None.
