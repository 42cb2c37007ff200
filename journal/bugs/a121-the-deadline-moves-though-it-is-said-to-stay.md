# A121: the deadline moves, though `fly` says that it stays

**Who found it.** An independent test of the fixes to flights and deadlines.

**How it showed.** One flight met no holder of some held pages, and kept the deadline. The next met too few holders to decode them, and moved it by ten hours. A flight by that deadline lacked 560 readings.

**The cause.** `HeldPages._unpaid` counts the first debt as paid once only a quorum are unmet. The pages go into a new debt, which counts from the first flight and not from the time of the pages.

**The fix.** The undecoded pages that a flight finds are added to each earlier debt that they may belong to, before it is judged paid. That costs nothing.

**The test.** `tests/drone/test_owed_pages.py`.
