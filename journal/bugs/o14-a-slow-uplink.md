# O14: a slow uplink never got through

**Found by** an independent test of the gateway and the office, on real daemons.

**How it showed.** At 15 bytes a second the handshake took over a minute, and the office closed the connection each time.

**Cause.** Both ends had fixed limits of time.

**Fix.** The office gives a new connection 20 minutes, which is safe now that [their number is capped](o9-idle-connections.md). The gateway adds to its 180 s the time that the bytes need, at the speed that it has seen or else at the slowest that suffices. It keeps each upload to five minutes of that speed.

**Cost.** A new connection that goes dead without a word is given up after about 15 minutes, and not 3.

**Tests.** `tests/office/test_guards.py` has the gateway's side. The office's 20 minutes have no test.
