# Each healing of a partition spread every pending reading again

**Who found it.** An independent test of [the mend before it](readings-turned-away-counted-as-spread.md), with real daemons.

**How it showed.** While nothing could seal, the link between two halves went down and up every three hours. The motes took 1,131 readings and sent 24,888. The copies filled the flash, and none of a dead mote's 30 pending readings came home.

**The cause.** A source kept one smallest round for all its readings. A new reading in a small round thus made all of them due again in the next large one. The rule for rounds below a quorum had the same fault.

**The fix.** It keeps the smallest round and the oldest reading for each size of round, in powers of two. A reading goes again only to a larger size, so only a few times.
An independent test of that found the flood again with a link that is up for one round at a time: a large round made the readings due, and a small one carried them, which renewed their claim. Such a round now renews none.

**The test.** `test_a_link_that_comes_and_goes_spreads_no_reading_again_and_again` and the next, in `tests/mote/test_aged_store.py`.

**What it cost.** 104 bytes of RAM. A round that has grown by a quorum but not into the next power of two gets no reading again, which joins [M21](m21-holders-are-replaced.md). Nor did one that was followed by a small round, until [a later mend](a-missed-turn-was-the-last.md).
