# Failing reads stopped a refill until the next boot

**Who found it.** An independent test of the project's own list of suspects, on real daemons.

**How it showed.** After two seconds of failing reads, a mote copied nothing for over four hours.

**The cause.** The refill had chosen its peers when its list raised. No request or timer followed, and every later refill waited for it.

**The fix.** A list that cannot be read ends the refill, which is tried again.

**The test.** `test_a_refill_whose_reads_fail_is_tried_again` in `tests/mote/test_failing_reads.py`.

**What it costs.** Nothing.
