# A program that had the archive open deleted what a sortie had saved

**Found by** an independent test of the archive's checks.

**How it showed.** An SQLite client was left open after one query. A sortie landed, the client was closed, and the sortie was forgotten.

**Cause.** [The mend of A1](a1-stale-log.md) deleted SQLite's index of the log at each take-off. The client kept the old one, took the log for empty, and deleted it as it closed.

**Mend.** A whole archive and its own log are left to SQLite. A flight that must replace the file or move a log is refused while another program has it open.

**Test.** `test_a_program_that_has_the_archive_open_undoes_no_write`, in `tests/drone/test_damaged_archive.py`.

**Cost.** That refusal, which says to close the program.
