# A33: a boot that one flight had cleared was judged again

**Found by** the project's own list of known issues.

**How it showed.** A mote restarted, and a flight found it `current`. Once the motes that had stayed up were dead, it was `behind`, though nothing had befallen it.

**Cause.** Most indexes are read only from the last frontier on, and keep what earlier flights made of their past. The first three of a flight are read whole, and their old boots were judged anew by whoever was met.

**Mend.** If the last flight found the mote `current`, boots before a frontier page that it then had are no breaks (`MoteLog.cleared_up_to`). No boot can later come between two old records, and any sign of a loss is still a break. This bears only on who is called `current`, and on no cover. The model has only covers, so it is not there.

**What is left.** A mote that boots and misses its very next page [says what a rolled-back one says](../leads-flights.md#a33-why-it-stays).

**Tests.** `tests/drone/test_cleared_boots.py`, where a rollback since that flight must still show.

**Cost.** None.
