# `watch` still judged flights that it had not opened

**Found by** an independent test of the fixes to `watch`.

**How it showed.** With only its first flight replayed, a run that had lost 4 sealed readings was headed "No sign of trouble". In another, 6 pending readings that a flight had taken "may be lost".

**Cause.** The headline took no notice of what was not looked at, and only sealed readings were counted as that.

**Fix.** The headline is "Not all was looked at". A pending reading counts as not looked at if it was on its mote at such a flight.

**Tests.** The last two of `tests/watch/test_run.py`.
