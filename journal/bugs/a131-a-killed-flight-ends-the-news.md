# A131: a killed flight ends the holders' news

**Found by** an independent test of [the news of held pages](../held-pages-owed.md), with the motes in one process. It was not shown on real daemons.

**How it showed.** Eleven of 21 motes were cut off and held pages. A flight emptied three of them and was killed. Those three rejoined, and sealing went on. The next flight met the other ten and moved the deadline, with the erased readings not at home.

**Cause.** A mote's news ends when the drone has fetched its shares, but the drone saves its debts only as it lands. The next flight looked only at pages that its own motes listed.

**Fix.** After a flight that did not land, the recent pages of which the archive has undecoded shares are owed too, even if no mote lists them.

**Cost.** A page of a failed round, which only the killed flight saw, can make the next flight ask for motes needlessly.

**Test.** `tests/drone/test_possible_holders.py`.
