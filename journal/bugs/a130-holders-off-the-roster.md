# A130: pages that added motes hold are not owed

**Found by** an independent test of [the deadline for held pages](../held-pages-owed.md), on real daemons.

**How it showed.** Four motes were added to eight, with no roll call. They were cut off with one old mote, and one of them erased held readings. A flight over the other seven exited with 0 and moved the deadline. By the next flight, 914 of 1,907 accepted readings were lost.

**Cause.** Motes that are off the roster count towards a hold (`Tally.holders`). But `HeldPages.debts` counts only the roster's unmet motes, and takes those for too few to hold a page.

**Test.** `tests/known/test_lost_news_of_held_pages.py`.
