# An older program opened the archive, and erased its corrections of times

**Found by** an independent test of the change to format 4.

**How it showed.** 72743365 exported a corrected reading five hours wrong, and its flight dropped the correction for good.

**Cause.** The record of rosters had gained fields, and the archive's format was still 3.

**Fix.** It is 4. The tables are the same, so an archive of format 3 is checked and read as it is, and takes the new number in the same transaction as its next write.

**Tests.** `test_a_former_archive_is_whole_and_its_next_write_bars_older_programs`.

**Cost.** Programs of format 3 refuse the archive after its next flight.

**Since 0.3.0.** `test_it_exports_what_its_own_release_did_before_and_after_the_takeover` in `tests/drone/test_earlier_archives.py` checks the new number, and `test_a_newer_archive_is_refused_and_left_alone` in `tests/formats/test_versions.py` the refusal.
