# A fast clock under a load over k erased shares of the window

**Who found it.** A reading of the known limits against promise 6.

**How it showed.** On a store with no second clock, a clock 1.5 to 3.5 times too fast under about six times k erased pages of the window, on 4 of 4 seeds.

**The cause.** Both witnesses of a page's age were too high at once, and the mote made no use of what the drone's visits had shown of its clock.

**The fix.** A clock that the last two visits found fast counts only at the rate that they measured. And a load that is over k by the mote's clock pushes out no page that came after the last visit. [What remains cannot be told from a sound mesh](../unfetched-pages.md#what-is-left-and-why), and stays open.

**What it costs.** Under a load over k, readings wait for a late drone once the flash is full.

**The test.** `tests/store/test_unfetched_pages.py`.
