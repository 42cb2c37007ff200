# A refill skipped pages that a slow clock had named

**Who found it.** It was suspected by reading, and repeated on one mote whose peers were played by a test.

**How it showed.** A mote copied every page of two days but one, whose owner's clock had been days behind.

**The cause.** A refill took a page's age from its name, which has its owner's time.

**The fix.** A mote's own shares lie in their true order, so each now counts as no older than any before it. The mote that asks lists all its recent copies, so that it fetches none twice.
Copies have no such order. So such a page is had only from a neighbour that has its own share of it.

**The test.** `test_a_page_that_a_slow_clock_has_named_is_copied_too_and_only_once` in `tests/mote/test_refill_frames.py`.

**What it costs.** For two days after a large refill, another may take a few more requests of each peer.
