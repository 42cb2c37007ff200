# `report` called readings saved that the living motes could not give

**Found by** an independent test of the clients.

**How it showed.** On a live mesh 16 of 40 motes missed a roll call, 20 readings sealed, and 17 other motes were destroyed. The 23 that lived could not give them, yet `report` said that they were saved across the basin.

**Cause.** It counted every living mote that had lost no data towards the quorum. A seal owes nothing to one that is off its roster.

**Fix.** A mote counts for a reading only if it is on every roster that was open when that sealed, and is not retired. `watch` shares the count.

**Cost.** Readings that such motes have since refilled are in doubt too, until a flight brings them.

**Tests.** Four more cases of `test_a_reading_gets_its_fate`.
