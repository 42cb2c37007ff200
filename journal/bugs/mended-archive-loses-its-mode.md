# A mended archive lost its mode, and a full disk was said to leave it untouched

**Found by** an independent test of the archive.

**How it showed.** An archive of mode 600 had mode 644 after the flight that mended or upgraded it. After a full disk, `fly` said that what had been saved was untouched, though the file was half written and was whole only with its log. And the tests' archive of 0.2.0 was a copy of a later one.

**Cause.** The file that replaces the archive was made with the default mode. The message took no account of a checkpoint that fails part way.

**Mend.** The new file takes the old one's mode before anything is written to it, and its group and owner where the user may give those. The message says to keep the file and its log together. The tests' archive was written again by 0.2.0 itself, and opens with nothing lost.

**Tests.** `test_a_mend_or_an_upgrade_keeps_the_files_mode` and `test_a_failed_write_says_to_keep_the_log`, in `tests/drone/test_damaged_archive.py`.

**Cost.** None.
