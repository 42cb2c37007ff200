# Reading a write-protected archive grounded the drone

**Found by** an independent test of the clients.

**How it showed.** After `watch` had looked at a protected archive, flights exited 2. One in a read-only folder could not be exported.

**Cause.** Readers opened the file as writers do, and SQLite left its log and index beside it, with the file's mode.

**Fix.** A reader now works on [a copy](a1-stale-log.md), and writes nothing in the drone's folder.

**Test.** `test_reading_writes_nothing_so_a_protected_archive_can_be_read` in `tests/drone/test_damaged_archive.py`.

**Cost.** None of its own.
