# A132: a long split goes unseen if its holders run release 0.6.0

**Found by** an independent test of [the news of held pages](../held-pages-owed.md), on real daemons of both releases.

**How it showed.** Seven of thirteen motes ran 0.6.0 and were cut off for nine hours. Six of them rejoined, and sealing went on. A flight over the six upgraded motes exited with 0 and moved the deadline. By the next flight, 681 of 1,909 accepted readings were lost.

**Cause.** `HeldPages.debts` lets a later seal settle any pause if the motes that it met can report news. The holders are among the motes that it did not meet, and those may be unable to tell any.

**Test.** `tests/known/test_lost_news_of_held_pages.py`.
