# `--newest-archive` with a new archive gave a retired mote the key

**Found by** an independent test of the mends of rosters and keys, on real daemons.

**How it showed.** A mote was retired with no change of key, and the archive was lost. `--newest-archive --new-key` then gave that mote the new key.

**Cause.** It trusted the list of the retired, which is empty in a new archive.

**Mend.** It is refused unless some flight of the archive has covered any time, and the refusal names `--recover`. For a backup it remains the operator's word that no retirement was missed, since a retirement need leave no trace on any mote. That case was [mended later](a19-backup-rekeys-a-retired-mote.md).

**Test.** `test_a_new_archive_is_not_taken_for_the_newest`, in `tests/device/test_lost_records.py`.

**Cost.** None.
