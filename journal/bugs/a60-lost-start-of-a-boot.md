# A60: the lost start of a boot was misplaced, and its count passed for exact

**Found by** an independent test of the core, on real daemons.

**How it showed.** A mote expired some 280 readings before its first visit. The archive named 24, in a stretch of no length.

**Cause.** A hole was cut off at the time at which its mote was first known to have run, which was the hole's own end. And a boot's first number is known only to a multiple of 256.

**Mend.** The hole begins at the reading before it, or at hour 0. The line says "at least" where a hole may begin a boot.

**Test.** `test_the_lost_start_of_a_first_boot_…`, in `tests/device/test_named_stretches.py`.

**Cost.** The count in `missing.csv` is still a least number there. An exact one would take more bits of each reading.
