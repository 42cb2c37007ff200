# A22: after `OLD ARCHIVE` the newest archive is refused (open)

**Who found it.** An independent test of the mends for restored archives, with real daemons.

**How it showed.** A wrong backup was flown in the drone's folder, and `fly` said to use the newest archive. It then refused that as `--out`, and named the old one. No answer is wrong, and to move the old one away leads on.

**The cause.** `_is_left_behind` looks only at take-offs. It came with the refusal of a stale copy as `--out`.

**The fix.** None has been tried yet, so it is open. The noted archive's own record says that it is old.

**The test.** `test_the_newest_archive_flies_after_a_backup_was_called_old` in `tests/known/test_backups.py`, which is expected to fail.

**What it cost.** Nothing.
