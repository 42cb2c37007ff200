# K31: the sum of a relay's tables left out receipts and offers

**Who found it.** A review of [the tests that were replaced](../replaced-tests/README.md), and a measurement of the heap under MicroPython.

**How it showed.** Among 64 motes on sleeping radios, 450 readings are offered at once. The fullest mote's tables packed into 77,438 bytes, where 65,536 are promised.

**The cause.** A page is sized to fill the room for waves. Its receipts and the offers that were on their way were left out, since a port could make them again from the page. This mote kept them: up to 2,828 and 17,013 bytes.
Two more copies were in no count: the fragments of each message that waited in the link layer, and a leader's readings beside the batches that it made of them.

**What was tried first,** each on that one run.

| change | bytes | sealed, of 450 |
| --- | --: | --: |
| none | 77,438 | 450 |
| count both in `held_bytes`, so that the round makes room for them | not comparable | 0 |
| size a page for its receipts and one offer, and let `Child.serve` begin no second long offer, unless the train is shared | 61,404 | 450 |

The last fits, but a page would have 363 readings in place of 451, and one silent child would hold up all its siblings for minutes.

**The fix** keeps the size of a page, and makes the copies go away.
- A batch is sent from the page's own bytes, and a fragment is made only when the link layer asks for it (`mote/pages/cars.py`).
- Receipts are made for each offer, and only for its motes. That takes a pass over the page each time, but most of the MACs are never computed.
- Every other message counts in `held_bytes`. An offer takes two thirds of the free RAM at most, so a silent child leaves room for its siblings. A child waits only if not even one piece fits.
- A leader drops each reading as it packs it.

**The test.** `tests/mote/test_buffers.py` plays that run with and without loss. It also walks the mote for any long string of bytes, so a buffer that the count does not know is weighed too.

**What it costs.** A relay that holds a full page sends pieces in shorter offers, and passes on a batch whole if it has no room to abridge it.
