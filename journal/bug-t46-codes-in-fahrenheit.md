# T46: an error code in °F flagged good values

**Found by** an independent test of the clients.

**How it showed.** With the code 0, every 32 °F was flagged.

**Cause.** Codes were compared with °C both as given and as converted.

**Fix.** For a deployment with a `unit` they count only as converted.

**Cost.** None.

**Tests.** `tests/sites/test_own_rows.py`.
