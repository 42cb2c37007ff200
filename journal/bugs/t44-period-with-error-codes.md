# T44: a period with error codes was complete

**Found by** an independent test of the clients.

**How it showed.** Each of two depths lacked one value of four, and the hour was `complete`.

**Cause.** Each depth's count was compared with the best depth's.

**Fix.** It is compared with the count of profiles.

**Cost.** Two loggers that measure different depths at different minutes have no complete period without a site file.

**Tests.** `tests/sites/test_own_rows.py`.

**A later test of the clients** found no flag for -9999 without a site file, and so a `complete` hour in which a depth gave nothing else. The reader dropped what a payload cannot hold.
It now keeps such a code as ±800, which costs its digits. A row that 0.4.0 gave keeps its old payload, or an upgrade would offer a dead thermistor's whole file again (`tests/inputs/test_vast_codes.py`).
