# O5: a merge passed over the office's file

**Found by** an independent test of the gateway and the office, on real daemons.

**How it showed.** The archive's backup had a name of its own, and the office's file beside it had the usual one. The merge restored none of its readings, and exited with 0.

**Cause.** The merge looked only for a file that was named after the archive.

**Fix.** `merge` and `check` take an office's file by name. Beside an archive they take the one named after it, or else each of this survey in that folder. The merge says what each added, or that it found none (`office/backups.py`).

**Cost.** None.

**Tests.** `tests/office/test_file.py`: the step `merge` of the seeded test, and `test_a_merge_says_that_it_found_no_offices_file`.
