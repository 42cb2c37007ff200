# A126: a survey of slow loggers is overdue for as long as flights meet one quorum

**Found by** an independent test of [what a pause leaves owed](../held-pages-owed.md), on real daemons.

**How it showed.** Nine motes took one reading every three hours, with no fault, and flights met the same four as often. From half of the window on, every flight exited with 1, and after a whole window the deadline stayed in the past. A flight over all motes cleared it. No reading was lost.

**Cause.** `HeldPages._first_pause_s` took any two hours without a seal for a possible split, however seldom the loggers read. It matters only if more than a quorum of motes stay unmet.

**Fix.** [A seal now shows whether pages were held before it](../held-pages-owed.md#why-a-seal-settles-it), so only the time since the last seal counts as a pause.

**Cost.** The window counts from that seal, if it is over two hours old.

**Test.** `tests/drone/test_news_of_held_pages.py`.
