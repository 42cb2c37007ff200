# A mote that had refilled erased its newest copies first

**Who found it.** An independent test of the store, with real daemons.

**How it showed.** A mote was down for 39 hours, and refilled. Two days later it lacked all 81 of the outage's batches that were still of the window, and held 716 from before it.

**The cause.** Its time had stood still, so nearly all the copies shared a timestamp. They then went in the order in which they were fetched, which is newest first.

**The fix.** Serials order the copies of one timestamp.

**The test.** `test_copies_of_one_timestamp_go_in_the_order_of_their_serials` in `tests/mote/test_aged_store.py`.

**What it cost.** Nothing.

**Since 0.3.0.** It came back in 0.4.0 (K11). Copies have [a stream of their own](../refill-by-digests.md#room), and those of one refill went in the order in which they came, newest first.
The segment whose newest page has the oldest name now goes first, which costs a reading of the copies at each such erasure. Names also decide between copies and pages from before the window, since a segment that was opened long ago may have new copies. The scrub of that hour cannot judge the copies. The test is `test_the_copies_of_the_oldest_pages_go_first_and_that_is_no_damage`.
That copies cost none of the mote's own shares is `test_copies_cost_no_share_of_the_window_however_fast_the_clock`, in `tests/store/test_refill.py`.
