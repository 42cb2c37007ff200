# A19: `--newest-archive` with a backup gave a retired mote the key

**Found by** an independent test of the mends of rosters and keys.

**How it showed.** A mote was retired with no change of key. A backup from before that was flown with `--newest-archive --new-key`, and gave it the new key.

**Cause.** The option trusted the list of the retired, in an archive that the motes had shown to be old. A backup cannot be told from an archive that has met a forged roster.

**Mend.** For such an archive the option is refused, and names `--recover`, which gives the key only to the motes that are listed.

**Test.** `test_a_backup_that_is_called_the_newest_gives_no_key_to_a_mote_retired_since`, in `tests/device/test_lost_records.py`.

**Cost.** After a forged roster the operator must list the motes.
