# An export erased the only copy of health reports

**Found by** an independent test of the mends to `watch` and `export`.

**How it showed.** After a restore and a flight, `export` replaced `health.csv`, and 18 of its 24 reports were gone. Corrected times would have gone likewise. And a `readings.csv` that was cut within an id had a whole archive refused.

**Cause.** Only the ids in `readings.csv` were compared, and a part of one counted as a reading.

**Fix.** Health reports are compared too. So were corrected times at first, but an independent test of that showed a sound archive refused for good once it had withdrawn a wrong correction, so that was undone. A row that was cut before the end of its time is passed over.

**Tests.** `test_a_restored_archive_replaces_no_health_reports` and `test_an_export_that_was_cut_short_within_an_id_is_renewed`.

**Cost.** After a restore, or once a flight has withdrawn a slow clock's corrections, the next export needs another `--out`.
