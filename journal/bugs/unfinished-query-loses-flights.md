# An unfinished query in another program made the archive forget flights

**Found by** an independent test of the later mends of the archive, layouts and `watch`.

**How it showed.** A notebook had fetched one row of a query, and stayed open over two flights. Both exited 0. `export` then had neither's readings, and called every hour `complete`.

**Cause.** The query kept SQLite from moving its log into the file, and the second flight ignored that. The log then held two sessions, so it was taken for the log of another state of the file.

**Fix.** A flight does not take off unless the log could be emptied. It says to close the other program.

**Test.** `test_an_unfinished_query_elsewhere_makes_the_archive_forget_no_flight` in `tests/drone/test_damaged_archive.py`.

**Cost.** Such a flight waits five seconds, and is refused until the query has ended.
