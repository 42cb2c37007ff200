# A reading that the mote had struck out was called sealed

**Who found it.** An independent test of the mote's store, on real daemons.

**How it showed.** With a read-only disk and a failed sync, a refusal named a reading that the mote might have kept. The mote later said `sealed` of it, and it never came home.

**The cause.** The next reading got the same number. While the disk takes no writes, fates are kept as ranges of numbers and times, and that range covered both readings.

**The fix.** After such a refusal the source draws a new first number, as at a boot. To skip the number would have made the archive name a loss that never was.

**What it costs.** The numbers prove nothing across that refusal, and the next visit can no longer correct the earlier readings' times exactly.

**The test.** `test_a_reading_that_was_struck_out_never_gets_the_fate_of_another` in `tests/device/test_fates.py`.
