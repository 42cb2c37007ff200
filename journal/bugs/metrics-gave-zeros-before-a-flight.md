# `/metrics` gave zeros before a survey's first flight

**Found by** an independent test of the clients.

**How it showed.** `pending_readings` and `motes_to_replace` were 0 while nothing was known of any mote.

**Cause.** They were given whatever the source had.

**Fix.** They are left out until there is a flight or a testbed's mesh.

**Tests.** `test_before_the_first_flight_no_figure_says_that_nothing_waits`.
