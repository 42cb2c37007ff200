# A111: a damaged log rolled the archive back, and the check called it whole

**Found by** an independent test of flights, backups and merges on real daemons.

**How it showed.** A flight was killed after it had emptied a mote, and one bit of `archive.sqlite-wal` was then flipped. `archive check` counted 160 readings in place of 1,500, said that the archive was whole, and exited with 0.
The next flight reported no damage, and did not keep the log. The mote had erased 392 of those readings on the killed flight's word, so they were lost.

**Cause.** `drone/archive/images.py` lets SQLite lay the log over the file. SQLite stops at the first frame with a bad checksum, since that may be a write that a power cut tore.
Nothing looks for later commits of the same log, which would show that it is damage.

**The fix.** Since [A100](a100-fetched-while-only-in-the-log.md), a mote is told only of readings that the file itself has. So what a damaged log takes is still on the motes, and the next flight fetches it (`tests/drone/test_notices.py`).
`archive check` now reads the log's checksums itself (`drone/archive/log_damage.py`), and fails if one is bad before the last commit. A bad last commit is just what a power cut leaves, so it passes.

**What it cost.** A check reads the log once more, if there is one and no flight is running.

**Test.** `tests/drone/test_damaged_log.py`.
