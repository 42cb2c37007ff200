# T44: a period with error codes was complete

**Found by** an independent test of the clients.

**How it showed.** Each of two depths lacked one value of four, and the hour was `complete`.

**Cause.** Each depth's count was compared with the best depth's.

**Fix.** It is compared with the count of profiles.

**Cost.** Two loggers that measure different depths at different minutes have no complete period without a site file.

**Tests.** `tests/sites/test_own_rows.py`.
