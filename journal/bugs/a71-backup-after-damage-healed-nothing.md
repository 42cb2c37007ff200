# A71: a backup that was made after any damage healed nothing

**Who found it.** An independent test of the operator's tools, on real daemons. It was in 0.4.0.

**How it showed.** An archive once lost a page of links. A later backup, merged after a second damage, gave no verdict back.

**The cause.** Only an archive with no row of damage could heal, and those rows stay for ever.

**The fix.** One can if all its damage is among the other's earlier damage, which stays on record. Two copies of one damage still do not heal each other.

**The test.** `tests/drone/test_merged_doubts.py`.

**What it cost.** Nothing.
