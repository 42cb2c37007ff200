# A132: a long split goes unseen if its holders run release 0.6.0

**Found by** an independent test of [the news of held pages](../held-pages-owed.md), on real daemons of both releases.

**How it showed.** Seven of thirteen motes ran 0.6.0 and were cut off for nine hours. Six of them rejoined, and sealing went on. A flight over the six upgraded motes exited with 0 and moved the deadline. By the next flight, 681 of 1,909 accepted readings were lost.

**Cause.** `HeldPages.debts` let a later seal settle any pause if the motes that it met could report news. The holders are among the motes that it did not meet, and those may be unable to tell any.

**Fix.** A seal settles a pause only if the archive's visits show that every possible holder, and every mote that was met, ran this release before the pause began. The met ones count because a mote that was upgraded later has missed the news. Otherwise any pause of over two hours is a sign.

**Cost.** A survey of slow loggers gains from the news only after flights have met every mote once.

**What is left.** A split of under two hours shows no pause, so it can go unseen while motes run 0.6.0, as in that release. The drone could rule it out only by meeting all but a quorum in every flight.

**Tests.** `tests/drone/test_possible_holders.py`, and `tests/known/test_lost_news_of_held_pages.py` for what is left.
