# O3: a left-over log spoilt a restored backup of the office's file

**Found by** an independent test of the gateway and the office, on real daemons.

**How it showed.** After a backup was put in the file's place, the export had none of its readings. The office started, and acknowledged readings that no export had.

**Cause.** SQLite laid the newer file's log over the backup, as in [A1](a1-stale-log.md), and the office never checked the file that it acknowledged into.

**Fix.** A log beside a file that no writer has locked is examined on copies (`office_repair.py`). It counts only if the two together are whole and lack no reading of the file. Otherwise it only adds its readings, and is set aside. The office checks the whole file at its start, and refuses uploads if the file is overwritten while it runs. A reading that comes again now mends its damaged row; before, it was acknowledged and dropped as a repeat.

**Cost.** A start reads the whole file. With a left-over log, a command needs room for up to three copies.

**Tests.** `tests/office/test_file.py`: the steps `kill` and `restore` of the seeded test, and `test_nothing_is_acknowledged_into_a_file_that_a_backup_has_overwritten`.
