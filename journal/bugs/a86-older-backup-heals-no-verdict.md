# A86: a backup that lacks one flight gives back no verdict

**Who found it.** An independent test of the operator's tools, on real daemons. It is open.

**How it showed.** One bad sector took the table of flights. After a merge with a backup that lacked only the last, routine flight, every hour was `unconfirmed`, though the backup alone had verdicts.

**The cause.** A flight can void earlier covers, and notes that only in their rows. So only an archive with all the flights makes those good.

**Why it stays.** To infer from two records that nothing was voided between them would be a guess, and a wrong one is a false `complete`. A mend needs the record to keep each voiding. None was tried.

**The test.** `tests/known/test_older_backup.py`.
