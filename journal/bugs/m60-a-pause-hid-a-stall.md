# A pause or an outage put off the warning that nothing seals

**Who found it.** The recorded histories of real daemons.

**How it showed.** The warning came after 4.04 hours if the daemon had been paused for one, and after 4.26 if it had been down, in place of 3.

**The cause.** Readings were aged by monotonic time, which leaves out both.

**The fix.** A reading's own stamp counts too, unless the clock is in doubt. It counts only back to the last visit, which may have set the clock.

**What it costs.** A clock that jumps forward while the daemon is down can bring the warning early.

**The test.** `test_nor_does_an_hour_in_which_the_daemon_did_not_run` in `tests/device/test_seal_watch.py`.
