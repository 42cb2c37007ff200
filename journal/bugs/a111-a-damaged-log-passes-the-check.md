# A111: a damaged log rolled the archive back, and the check called it whole

**Found by** an independent test of flights, backups and merges on real daemons. It no longer loses a reading, and the rest is open.

**How it showed.** A flight was killed after it had emptied a mote, and one bit of `archive.sqlite-wal` was then flipped. `archive check` counted 160 readings in place of 1,500, said that the archive was whole, and exited with 0.
The next flight reported no damage, and did not keep the log. The mote had erased 392 of those readings on the killed flight's word, so they were lost.

**Cause.** `drone/archive/images.py` lets SQLite lay the log over the file. SQLite stops at the first frame with a bad checksum, since that may be a write that a power cut tore.
Nothing looks for later commits of the same log, which would show that it is damage.

**What is mended.** Since [A100](a100-fetched-while-only-in-the-log.md), a mote is told only of readings that the file itself has. So what a damaged log takes is still on the motes, and the next flight fetches it (`tests/drone/test_notices.py`). The check names the log, but still does not see its damage.

**Test.** `test_a_damaged_log_of_a_killed_flight_costs_no_reading_unsaid` in `tests/known/test_archives_that_missed_something.py`.
