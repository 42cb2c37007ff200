# T48: a stopped logger past the fiftieth was not warned of

**Found by** an independent test of the clients.

**How it showed.** The page said "No sign of trouble".

**Cause.** It looked only at the stations that its table lists.

**Fix.** It looks at all.

**Cost.** The page reads every station's history whenever the archive changes, and so does `status`. That was not timed on a large site.

**Tests.** `tests/sites/test_risks.py`.
