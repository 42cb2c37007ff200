# An archive of 0.1.0 was "not a drone's archive"

**Found by** an independent test of upgrades.

**How it showed.** `export` refused it, so its readings could not be had.

**Cause.** Only the later of the two numbers that have marked an archive was known.

**Fix.** Both are. Its readings have today's layout. Its flights record no cover, so they count as damage, and no hour is `complete`.

**Test.** `test_an_archive_of_the_first_release_gives_its_readings_and_confirms_nothing`, on a file that commit 812a628c wrote.

**Cost.** None.
