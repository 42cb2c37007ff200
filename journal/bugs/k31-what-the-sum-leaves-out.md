# K31: the sum of a relay's tables leaves out receipts and offers

It [is open](../../README.md#known-issues).

**Who found it.** A review of [the tests that were replaced](../replaced-tests/README.md), and a measurement of the heap under MicroPython.

**How it shows.** Among 64 motes on sleeping radios, 450 readings are offered at once. The fullest mote's tables pack into 77,438 bytes, where 65,536 are promised.

**The cause.** A page is sized to fill the room for waves. Its receipts and the offers that are on their way are left out, since a port could make them again from the page. This mote keeps them: up to 2,828 and 17,013 bytes.

**What was tried,** each on that one run.

| change | bytes | sealed, of 450 |
| --- | --: | --: |
| none | 77,438 | 450 |
| count both in `held_bytes`, so that the round makes room for them | not comparable | 0 |
| size a page for its receipts and one offer, and let `Child.serve` begin no second long offer, unless the train is shared | 61,404 | 450 |

The last fits, if offers with the same bytes share them. It was not kept, for three reasons.
- A page has 363 readings in place of 451. So turns come more often, and the limits on k and all figures of energy would have to be measured again.
- By reading, one silent child would hold up all its siblings for minutes. That was not played in bad weather, where seals are already late.
- One run shows no bound.

Next to try: a `Transfer` that cuts its fragments from the page's batches as they go. That would remove most of the 17,013 bytes, and change no frame.

**The test.** `tests/known/test_memory.py`.

**What it costs.** Nothing was changed.
