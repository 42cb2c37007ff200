# T45: a later deployment's bad rows passed as not deployed

**Found by** an independent test of the clients.

**How it showed.** All of a deployment's rows had `OPEN`, and none was named.

**Cause.** Faults were reported only for a deployment that had a good row.

**Fix.** Each line that is not taken is judged by every deployment that it may be of, and by no other.

**Cost.** None.

**Tests.** `tests/sites/test_own_rows.py`.

**An independent test of this mend** found that a deployment's error was swallowed if its rows were empty for another. Those rows' times now count too.
