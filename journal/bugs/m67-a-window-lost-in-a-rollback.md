# A rollback undid a longer window, and sealed readings were lost

**Who found it.** An independent test of the drone's verdicts, on real daemons.

**How it showed.** Six motes were restored to before their window grew from 2 hours to 15. Under 2.4 times k they erased hours of sealed readings, though the next flight kept the printed deadline.

**The cause.** The longer window is only in a register of each mote's flash. A mote that has lost it erases by the first window.

**The fix.** From a restart until the drone meets it, a mote lets no load over k push out a page until the longest possible window has passed. [The options and what is left](../unfetched-pages.md) have their own page.

**What it costs.** Readings can wait for a flight, after a restart and an overload that fills the flash.

**The test.** `tests/store/test_unfetched_pages.py`.
