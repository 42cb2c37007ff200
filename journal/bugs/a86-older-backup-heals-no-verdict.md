# A86: a backup that lacks one flight gives back no verdict

**Who found it.** An independent test of the operator's tools, on real daemons.

**How it showed.** One bad sector took the table of flights. After a merge with a backup that lacked only the last, routine flight, every hour was `unconfirmed`, though the backup alone had verdicts.

**The cause.** A flight can void earlier covers, and notes that only in their rows. So only an archive with all the flights makes those good.

**Why 0.5.0 left it.** To infer from two records that nothing was voided between them would be a guess, and a wrong one is a false `complete`.

**The fix.** The record now keeps that fact: how many saves it had when a flight last voided covers. A backup with at least so many has the rows as the archive last had them, and stands in for them.
An earlier release noted no such number, so its last flight counts as a voiding. So does a merge of two teams, and a later flight that is dated before the backup's last.
At first every merge counted so. The result then depended on the order of merges, as `tests/drone/test_merge.py` showed.
At first the merge also took the damage off the record, though the later flights' rows were still lost. `tests/drone/test_each_page_and_kill.py` showed that. It now stays named, and is judged again whenever a backup gives a row.
A checksum of the rows in the record was weighed too. It would not have outlasted the flight that finds the damage, and most operators fly before they restore.

**The tests.** `tests/drone/test_cut_archives.py`. If the number is ignored, three of its cases have a false `complete`.
