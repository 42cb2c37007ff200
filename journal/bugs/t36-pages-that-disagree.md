# T36: the report was green where the page warned

**Found by** an independent test of the pages in a browser.

**How it showed.** With 13 loggers stopped the report said "No gap". After a landslide it named a flight in two days. A borehole that had lost its first rows "has no gap".

**Cause.** The page's template, `troubles` and the run's report each judged for themselves.

**Fix.** `watch/risks.py` gives one list to the page, both reports, `status` and the metric `at_risk`. It has stations with no data, and unread payloads, too. Losses before a deployment's first record are a gap of unknown length. A rehearsal's lost rows that are home again are no risk.
The chart follows the mote that is picked, names the boreholes that it leaves out, and gives the keyboard every depth.

**Wrong guesses, and what is left.** `status` still exits 1 only for the troubles that it always did, since a refusal stays in an archive for good. Of a real survey nobody knows what a lost reading held, so its headline stays, with a word that the series are whole.

**Cost.** `status` of a live mesh now reads its whole log, as the page does.

**Tests.** `tests/sites/test_risks.py` and `tests/watch/test_one_answer.py`.

**An independent test of this mend** found no word of a borehole's second logger that never gave a row. Each deployment is now looked at.

**A second such test** found no warning of a logger with only error codes or doubtful times. Gaps that touch now count as one, and only records with a slot count as data.
A wipe before the first record shows as a silence. Counting any silence after hour 0, or any that has an end, gave the guide's crushed mote a false gap, and was undone.
It now counts if it began while the mote was known to run, and ended by a later visit (`tests/sites/test_first_rows.py`). The crushed mote has no later visit. A plain restart counts too, since a rollback looks the same.
A wipe before the first visit, or after the last, leaves the same archive as none, so there only `from` can show that rows are lacking.
A borehole is compared only at the depths that its series has.

**A later test** gave a mote the rows of a gap, and killed it. The cause was still only `not_offered_then`. It now has `silent` too while the last flight has not heard that mote (`tests/sites/test_turns.py`).
**A test of the manual's commands** found that a scenario's report, which had come to count by the archive, did so by a damaged one too. It then says so, and counts by the run's answers again (`tests/report/test_damaged_archive.py`).
