# A fast clock under a load over k erased shares of the window

**Who found it.** A reading of the known limits against promise 6.

**How it showed.** On a store with no second clock, a clock 1.5 to 3.5 times too fast under about six times k erased pages of the window, on 4 of 4 seeds.

**The cause.** Both witnesses of a page's age were too high at once, and the mote made no use of what the drone's visits had shown of its clock.

**The fix.** A clock that the last two visits found fast counts only at the rate that they measured. A clock that has run fast only since then [cannot be told from a sound one](../unfetched-pages.md#what-is-left-and-why), so that case stays open.

**What it costs.** Such a mote keeps its pages for longer than it need, if its clock has since come right.

**The test.** `tests/store/test_unfetched_pages.py`.
