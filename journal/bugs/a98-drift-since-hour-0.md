# A98: an added mote was allowed the drift since hour 0

**Who found it.** An independent test of the operator's tools.

**How it showed.** In a survey of 500 days, a new mote's clock was an hour slow, and its readings ended up `stamped`.

**The cause.** A mote that had never been set counted as set at hour 0. A second record of large settings marked some such readings, but only until the mote's first real jump.

**The fix.** Drift counts from the setting that the mote remembers, or else from its first start. The second record is gone, and its old entries become jumps when the state is read.

**What it costs.** One more exchange at a mote's first visit.

**The test.** `test_an_added_motes_drift_counts_from_its_start` in `tests/device/test_lost_evidence.py`.
