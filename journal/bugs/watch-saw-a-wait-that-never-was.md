# `watch` saw a wait of three hours in a survey ten minutes old

**Found by** an independent test of the clients.

**How it showed.** A mote's clock stepped five hours ahead after a reading, or was set back by a sortie just before one. The page said "Sealing is late".

**Cause.** It took the clock's lead at a visit for its lead at the stamp. By the same sum a step back hid a true wait.

**Fix.** The stamp may have had that lead or none. The shorter of the two waits counts, unless it would put the reading in the future.

**Tests.** `test_a_clock_may_have_stepped_after_the_stamp`.

**Cost.** A wait at a mote whose clock was far out may be told a flight later.
