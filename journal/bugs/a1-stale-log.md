# A1: a killed flight's log was laid over a restored backup

**Found by** independent tests of the operator's tools and of clients' histories.

**How it showed.** A killed flight left `archive.sqlite-wal`. Beside a restored backup it gave an archive with the covers of one state and the readings of another: nearly 700 sealed readings were missing from `complete` hours. If the file had grown, the first command to open it cut it short for good.

**Cause.** SQLite does not tie a log to its file. Every command, readers too, opened the two in place and wrote the mixture back, and nothing tied `flights` to `readings`.

**Mend.** `drone/archive_file.py` examines copies first. The table `head` names the session that last wrote and the state at which it began, so a log counts only if it continues the file, and only if the result [adds up](a2-damaged-archive.md). Otherwise the file is read alone, and the next flight renames the log. Readers work on their copy, so a write-protected archive can be read. A new archive is made aside and renamed, so none is ever half made. The guide gives one way to back up and restore, which its test runs.

An archive from before checksums has no head. Its verdicts are taken from the file alone, and its log only adds readings and codewords. A mixture that an earlier release has already written back is found only if SQLite's own check finds it.

**Tests.** `tests/device/test_backups.py` takes what a kill would leave at and within each commit and checkpoint, restores it in eight ways, and flies again. `test_reading_writes_nothing_so_a_protected_archive_can_be_read` is in `tests/drone/test_damaged_archive.py`.

**Cost.** Every command needs room for a copy of the archive, in `TMPDIR` or beside it, and for two while there is a log. An upgrade or a repair needs room for one more on the drone's card.
