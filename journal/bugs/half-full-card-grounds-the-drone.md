# After a killed flight, a card that was over half full grounded the drone

**Found by** an independent test of the archive's checks.

**How it showed.** `fly` ran out of room before take-off, and also did so with a small `TMPDIR`.

**Cause.** [The mend of A1](a1-stale-log.md) made a flight's copies on the card, and a reader's in `TMPDIR`, whatever room they had.

**Mend.** The copies go where there is room, and SQLite takes in a log that has passed the check in place.

**Test.** `test_an_archive_and_its_log_are_checked_wherever_there_is_room`, in `tests/drone/test_damaged_archive.py`.

**Cost.** One of the two places must have room. The refusal says how much.
