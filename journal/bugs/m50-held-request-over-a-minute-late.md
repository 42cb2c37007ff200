# M50: a request that had waited was stamped over a minute late

**Found by** an independent test of the core.

**How it showed.** A daemon whose clock was 19 s ahead was paused for 48 s, with a request waiting that had no `uptime_s`. Its stamp was 66 s late.

**Cause.** Two allowances added up: the 20 s that a visit leaves, and the 50 s that such a request may wait.

**Fix.** It is dated back by whatever it may have waited beyond 40 s. A lower limit would have refused more on fast benches.

**Cost.** One that came at the end of such a pause is up to 10 s early.

**Test.** `tests/device/test_busy_socket.py`.
