# Failed syncs cost segments of a sound flash

**Who found it.** An independent test of the mote's store, on real daemons.

**How it showed.** After 56 failed syncs, a quarter of a sound flash was set aside as damaged.

**The cause.** A write that was struck out is known by a blank flag before its zeros. The check then probed that flag, which changed it, so each later check found a hole.

**The fix.** A flag that was probed counts as blank there too. Segments that 0.6.0 set aside for this come back at the next start.

**What it costs.** Nothing.

**The test.** `test_writes_that_were_struck_out_cost_no_segment` in `tests/device/test_fates.py`.
