# `report` called readings saved that the living motes could not give

**Found by** an independent test of the clients, on a live mesh.

**How it showed.** In the simulator, of 64 motes, 28 were down for a roll call and the hours after it. Then 35 others were destroyed, and the 28 came back. A flight over the 29, with a quorum of 28, left 47 sealed readings behind, yet `report` said that those were saved across the basin.

**Cause.** It counted every living mote that had lost no data towards the quorum. A seal owes nothing to one that is off its roster.

**Fix.** A mote counts for a reading only if it is on every roster that was open when that sealed, and is not retired. `watch` shares the count.

**Cost.** Readings that such motes have since refilled are in doubt too, until a flight brings them.

**Tests.** Four more cases of `test_a_reading_gets_its_fate`.
