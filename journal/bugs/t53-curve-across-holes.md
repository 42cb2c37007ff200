# T53: a curve was drawn across missing profiles

**Found by** an independent test of the clients.

**How it showed.** Eight of thirteen hourly rows were lacking under one unbroken line.

**Cause.** Any four long steps passed for a new interval.

**Fix.** Only even steps show an interval. Others go by the even ones on either side.

**Wrong guesses, and what is left.** Without a site file, four even holes in a row still look like a slower logger.

**Cost.** None.

**Tests.** `tests/sites/test_risks.py`.

A later test found that four minutes of jitter left no steps even. They may now differ by almost a third.
