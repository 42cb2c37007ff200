# A plan's waypoint that was given twice became a further mote

**Found by** an independent test of the clients.

**How it showed.** A plan's `motes.gpx` with a copy of one waypoint was taken as a layout with one mote more.

**Cause.** A waypoint whose number is its mote's id gets no name, so only the copy had one, and no two names were alike.

**Fix.** A plan's numbers must differ, before any is dropped as a name. A copy that a GPS has renamed is still a mote of its own.

**Tests.** `test_a_waypoint_that_is_given_twice_is_no_further_mote`.
