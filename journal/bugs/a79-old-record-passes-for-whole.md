# A79: an old record of rosters passed for the last one

**Who found it.** An independent test of the operator's tools, on real daemons. It was in 0.4.0.

**How it showed.** A card dropped a flight's writes to both copies of the record. `archive check --mend` named no loss, a retirement and a roll call were gone, and an hour was then falsely `complete`.

**The cause.** Two copies that agreed outranked the totals, though those agreed with the head.

**The fix.** The copies' agreement counts only where the totals are damaged or old. A copy is then also refused if it lacks the last flight in the table, which covers one old copy beside old totals.
The first try lost a sound record when the head and the totals were the old pages. Totals that add up to just the earlier flights now show that.

**The test.** `tests/drone/test_dropped_writes.py`.

**What it cost.** Such a record counts as lost, so the survey needs a backup or a recovery.
