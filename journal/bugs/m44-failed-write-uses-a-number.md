# A failed write made the archive name a missing reading

**Who found it.** An independent test of the core, on real daemons.

**How it showed.** Three spells of failing writes gave three `MISSING` readings, though all that were accepted came home.

**The cause.** A write that could not be struck out at once used up its reading's number.

**The fix.** The number stays free. The boot takes no other reading until that write is struck out, and the next boot has other numbers.

**The test.** `test_a_write_that_failed_and_was_struck_out_uses_up_no_number` in `tests/mote/test_told_fates.py`.

**What it costs.** Nothing.
