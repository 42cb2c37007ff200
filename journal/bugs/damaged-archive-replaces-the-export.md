# The export of a damaged archive replaced the last good one

**Found by** an independent test of the archive's checks.

**How it showed.** A page of readings was zeroed. The usual `export` said `DAMAGED`, and replaced the only other copy of those readings.

**Cause.** Since [the mend of A2](a2-damaged-archive.md) a damaged archive is exported, and an export may replace its own files.

**Mend.** Once an archive has been damaged, `export` refuses to replace a `readings.csv` that has readings which the archive lacks.

**Test.** `test_a_damaged_archive_does_not_replace_an_export_that_has_what_it_lost`, in `tests/drone/test_damaged_archive.py`.

**Cost.** That refusal, which says to choose another folder.
