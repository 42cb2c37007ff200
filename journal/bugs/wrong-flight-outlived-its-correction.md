# Rounds that a wrong flight had dated stayed unprotected after a right one

**Who found it.** A reading of [the fix for slow refills](s4-slow-refill.md).

**How it showed.** On one simulated mote. A confirmed flight was 60 hours fast, and a neighbour passed on what had left the window by it. After a right flight, a round that was three hours old could still be evicted.

**The cause.** The mote's own evidence follows its last visit, but a neighbour's word was kept until a boot.

**The fix.** The next visit ends that word. If it was true, the visit shows as much.

**The test.** `test_no_one_wrong_clock_frees_a_round_of_the_window_by_the_drones_time` in `tests/mote/test_eviction_order.py`.

**What it cost.** Nothing.

**Since 0.3.0.** It cannot happen: neither a neighbour nor the drone tells a mote what has left the window. `test_rounds_that_cannot_seal_cost_no_page_of_the_window_whatever_the_clocks_say` in `tests/mote/test_aged_store.py` has the wrong clocks.
