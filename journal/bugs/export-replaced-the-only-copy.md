# An export replaced the only copy of sealed readings

**Found by** independent tests of the clients and of the operator's tools.

**How it showed.** After a backup was restored, the usual `export --out exports` erased 538 sealed readings that only that folder had.

**Cause.** The earlier export was compared only if the archive had been damaged.

**Fix.** It is always compared, and an export that would lose readings is refused.

**Tests.** `test_an_archive_that_was_restored_replaces_no_export_that_has_more`.

**Cost.** Each export reads the earlier `readings.csv`. Another survey, or a scenario that was run again, needs another folder.
