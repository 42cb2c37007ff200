# A21: motes that upheld a backup get the missed roster afterwards (open)

**Who found it.** An independent test of the mends for restored archives, with real daemons.

**How it showed.** A lost roll call had told only a mote that was cut off. Five others upheld the restored archive, and then got the roster from that mote, which died. A flight over the written-off motes retired it, and an hour was `complete` without a sealed reading.

**The cause.** `uphold` keeps the upholders of earlier flights. One that was met while an unmet mote could still pass a roster on shows nothing of later.

**The fix.** None has been tried yet, so it is open. When the unmet mote is retired rather than met, the upholders would have to be met again.

**The test.** `test_motes_that_get_a_missed_roster_after_they_upheld_a_backup_make_no_hour_complete` in `tests/known/test_backups.py`, which is expected to fail.

**What it cost.** Nothing.
