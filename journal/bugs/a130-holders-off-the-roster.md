# A130: pages that added motes hold are not owed

**Found by** an independent test of [the deadline for held pages](../held-pages-owed.md), on real daemons.

**How it showed.** Four motes were added to eight, with no roll call. They were cut off with one old mote, and one of them erased held readings. A flight over the other seven exited with 0 and moved the deadline. By the next flight, 914 of 1,907 accepted readings were lost.

**Cause.** Motes that are off the roster count towards a hold (`Tally.holders`). But `HeldPages.debts` counted only the roster's unmet motes, and took those for too few to hold a page. It also took every seal to show that no part was apart, which is true only of the roster's motes.

**Fix.** Every provisioned id is a possible holder, unless it is retired, or the last roll call missed it and no flight has met it since. If two or more unmet ones are off the roster, seals rule nothing out, and the deadline stays until no more than a quorum are unmet. The first try only counted them, and failed its test, since the rest had sealed all along and the flight saw no sign.

**Cost.** Between an addition and the next roll call, flights must meet all but a quorum of the ids, and that includes spares which are still in their box. The survey state has one more number, the count of ids at the last roll call.

**What is left.** Living motes that a roll call missed can still hold pages unseen. To the drone they look like the dead of a landslide. Counting those would leave a debt that no flight can pay, where a roll call is the documented way to end it.

**Tests.** `tests/drone/test_possible_holders.py`, and `tests/known/test_lost_news_of_held_pages.py` for what is left.
