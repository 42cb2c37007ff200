# An older program opened the archive, and erased its corrections of times

**Found by** an independent test of the change to format 4.

**How it showed.** 72743365 exported a corrected reading five hours wrong, and its flight dropped the correction for good.

**Cause.** The record of rosters had gained fields, and the archive's format was still 3.

**Fix.** It is 4. The tables are the same, so an archive of format 3 is checked and read as it is, and takes the new number in the same transaction as its next write.

**Tests.** `test_a_former_archive_is_whole_and_its_next_write_bars_older_programs`.

**Cost.** Programs of format 3 refuse the archive after its next flight.
