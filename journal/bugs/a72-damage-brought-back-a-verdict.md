# A72: damage brought back a verdict that a merge had withdrawn

**Who found it.** An independent test of the operator's tools, on real daemons. It was in 0.4.0.

**How it showed.** Both copies of the record of rosters were lost between a merge and the next flight, and an hour was falsely `complete` again.

**The cause.** The record holds what a merge voids, the doubt of a missed flight, and what is known of wrong clocks. Yet its loss voided no verdict.

**The fix.** It is now among the tables on which every verdict rests. To write the merge's doubts into the flights would have mended only the first of the three.

**The test.** `tests/drone/test_merged_doubts.py`.

**What it cost.** The loss of both copies costs every verdict, unless a backup with all the flights is merged.
