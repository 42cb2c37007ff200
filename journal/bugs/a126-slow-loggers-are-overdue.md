# A126: a survey of slow loggers is overdue for as long as flights meet one quorum

**Found by** an independent test of [what a pause leaves owed](../held-pages-owed.md), on real daemons.

**How it showed.** Nine motes took one reading every three hours, with no fault, and flights met the same four as often. From half of the window on, every flight exited with 1, and after a whole window the deadline stayed in the past. A flight over all motes cleared it. No reading was lost.

**Cause.** `HeldPages._first_pause_s` takes any two hours without a seal for a possible split, however seldom the loggers read. It matters only if more than a quorum of motes stay unmet.

**Test.** `tests/known/test_slow_loggers.py`.
