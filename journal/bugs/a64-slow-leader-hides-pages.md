# A64: a slow leader's page hid earlier pages from every flight

**Found by** an independent test of the core.

**How it showed.** A source spread 12 readings during a split, and died. Later a mote with a clock a day slow led a round. Two flights over all the holders then fetched none of the 12.

**Cause.** A flight reads a mote's pages from a time before its last visit, and the mote begins at the last page with such a name. That was the slow leader's. The drone asked only that the index have a page of its frontier.

**Mend.** The index must also have the mote's own record of that visit, or of an earlier one. Otherwise the drone reads all of it.

**Test.** `tests/drone/test_slow_leader.py`.

**Cost.** A mote that was not told the time at the start of its last visit has no such record, and is read whole.
