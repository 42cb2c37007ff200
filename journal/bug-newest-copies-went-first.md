# A mote that had refilled erased its newest copies first

**Who found it.** An independent test of the store, with real daemons.

**How it showed.** A mote was down for 39 hours, and refilled. Two days later it lacked all 81 of the outage's batches that were still of the window, and held 716 from before it.

**The cause.** Its time had stood still, so nearly all the copies shared a timestamp. They then went in the order in which they were fetched, which is newest first.

**The fix.** Serials order the copies of one timestamp.

**The test.** `test_copies_of_one_timestamp_go_in_the_order_of_their_serials` in `tests/mote/test_aged_store.py`.

**What it cost.** Nothing.

**Since 0.3.0.** It can happen again, and no test forbids it. Copies have [a stream of their own](refill-by-digests.md#room), and those of one refill go in the order in which they came, newest first. No promise rests on a copy any more.
That copies cost none of the mote's own shares is `test_copies_cost_no_share_of_the_window_however_fast_the_clock`, in `tests/store/test_refill.py`.
