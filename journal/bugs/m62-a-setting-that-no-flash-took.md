# M62: a mote went back to a wrong clock with no mark

**Who found it.** The aimed torture with failing flash, in seed 33026.

**How it showed.** The drone set a clock while the flash failed every read, and the mote restarted. Its next readings were 57 minutes out, with no mark.

**The cause.** Once the flash works again, it looks like one that was never set. A daemon keeps the setting in a file meanwhile, and the board's program doubts its clock at every boot. The simulator's host did neither.

**The fix.** The simulator's host has the mote doubt its clock after a boot that failed on the flash, so those readings are marked.

**What it costs.** Such a mote marks its readings until the next visit, even if its clock is right.

**The test.** `tests/known/test_lost_clock_setting.py` requires the mark.

**What is left.** The stamp itself is still wrong, since the setting was only in RAM, and promise 4 excuses only a wipe or a rollback. The checker is unchanged, so that test is still expected to fail.
