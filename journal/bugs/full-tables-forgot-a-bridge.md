# Full tables forgot the only link between two groups

**Who found it.** An independent test of [the fix that lets a search into a full table](motes-beside-full-tables-never-joined.md), which caused it.

**How it showed.** Two groups of 24 motes had one link between them. It was down for 2.5 hours, and meanwhile a mote was switched on beside each end. The link was not used again, and on 50 processes 20 of 90 readings sealed.

**The cause.** The longest silent neighbour gave way, and that was the other end of the link. Neither end then had a lost peer to call. A call made room in the same way before that fix.

**The fix.** A sound link is spared if its ends have under half as many neighbours in common as is usual in that table. The first mend spared only those with at most one in common, and its independent test broke it with a neck of three links: 19 of 89 sealed.
In the simulator, on three seeds of each neck, 81 to 90 readings now seal, and 9 at most are pending at the end.

**The test.** `test_full_tables_keep_the_only_links_…` in `tests/mote/test_necks.py`.

**What it cost.** Such a neighbour keeps its place when it is dead. They are never more than half of a table.
