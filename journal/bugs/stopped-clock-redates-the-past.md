# A clock that stopped moved all its mote's earlier readings

**Who found it.** An independent test of the core, with real daemons.

**How it showed.** A clock stood still for four flights. Readings that had long been home with the right time were then exported seven hours late, as `corrected`.

**The cause.** With no new timestamps, the mote could not record the third visit. The drone took that for a rollback, and corrected the whole run by the length of the stop.

**The fix.** A mote tells the drone of the last visit of this boot from RAM. A daemon also [ends the run](stopped-clock-was-corrected.md) when its clock stops.

**The test.** `test_a_mote_whose_clock_stands_still_does_not_seem_to_have_missed_a_visit` in `tests/mote/test_serving.py`.

**What it cost.** Nothing.
