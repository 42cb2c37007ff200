# A59: one read error after a restore hid readings for good

**Found by** an independent test of the core.

**How it showed.** A mote kept 30 pending readings that no flight asked for.

**Cause.** A mote ignores the drone's notice after a failure, and so kept that of the lost archive. The drone took it for its own.

**Mend.** After a report with new flash errors, the next visit lists all the mote's readings.

**Test.** `test_a_read_error_after_a_restore…`, in `tests/drone/test_two_teams.py`.

[The page of its kind](bug-a51-what-damage-took.md) has the costs.
