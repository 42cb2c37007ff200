# A77: the other team's flight passed for one that had upheld the record

**Who found it.** An independent test of the operator's tools, on real daemons. It was in 0.4.0.

**How it showed.** One team learnt of a missed flight. The other then flew, knowing nothing. The merge said that a flight was missing, and still called an hour `complete` that lacked a reading.

**The cause.** Any last flight with a cover was taken to have allowed for the doubt.

**The fix.** That is not assumed between a merge of branches and the next flight. The first fix knew of the merge only by its table of branches, which a restore after damage dropped. The record now shows it too, by having no upholders. What a flight has really found harmless is in the record, and stands.

**The test.** `tests/drone/test_merged_doubts.py`.

**What it cost.** Nothing was measured.
