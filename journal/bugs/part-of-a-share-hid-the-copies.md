# Part of a share hid the copies of the rest

**Who found it.** The checker, on seed 51006 of `tests.support.audit.tiny_surveys`.

**How it showed.** Three answers gave four old readings that all nine did not, which breaks promise 5.

**The cause.** Damage had left one mote a single record of its share of that page, and the others only copies. The batch in that record decoded, so the page passed for whole, and its copies were not read.

**The fix.** `decode` and a flight both read the copies of a page whenever they hold a batch that the motes' own shares did not give.

**The test.** `tests/drone/test_copies.py`, for `decode` and for a flight.
