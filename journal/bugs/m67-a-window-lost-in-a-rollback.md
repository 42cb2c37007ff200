# A rollback undid a longer window, and sealed readings were lost

**Who found it.** An independent test of the drone's verdicts, on real daemons.

**How it showed.** Six motes were restored to before their window grew from 2 hours to 15. Under 2.4 times k they erased hours of sealed readings, though the next flight kept the printed deadline.

**The cause.** The longer window is only in a register of each mote's flash. A mote that has lost it erases by the first window.

**The fix.** After a restart, a mote keeps the pages that it then stores for the longest possible window, until a flight or a round tells it that its own is right. A first fix did so only under a load over k, and missed a flash that large shares had filled. [The options](../unfetched-pages.md) have their own page.

**What it costs.** Readings can wait for a late flight, after a restart and once the flash is full.

**The tests.** `tests/store/test_unfetched_pages.py` and `tests/device/test_lost_longer_window.py`.
