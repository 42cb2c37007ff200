# A20: a backup of an unfinished recovery sees no missed flight (open)

**Who found it.** An independent test of the mends for restored archives, with real daemons.

**How it showed.** A `--recover` missed two named motes, and was backed up. The next flight retired a mote, and was lost. After the restore `--new-key` gave that mote the key, with no warning.

**The cause.** `_tells_of_another_flight` excuses every visit while an unknown roster is open, and once that closes, every visit before then. That is right for rosters, but not for retirements.

**The fix.** None has been tried yet, so it is open. Only visits from before the recovery's own flight need the excuse.

**The test.** `test_a_backup_of_a_recovery_that_missed_two_motes_gives_no_key_to_one_retired_since` in `tests/known/test_backups.py`, which is expected to fail.

**What it cost.** Nothing.
