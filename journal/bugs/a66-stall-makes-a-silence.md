# A66: a stall made a source silent between consecutive readings

**Found by** `make history`, whose rule D34 failed 96 times in one run. [The mend of A45](a45-losses-outside-every-stretch.md) had brought it, and had named it as a cost.

**How it showed.** A mote stood still for nine minutes. It was silent for the eleven hours between two visits, with every reading home.

**Cause.** A clock may be put right after a boot, which makes that boot's first stamps too early, and a mote could not tell that from a stall. So after any gap no boot was trusted that had taken no reading by the visit before.

**Mend.** Only the last boot can have had that gap, and its stamps are distrusted only before the latest time at which it can have begun. A daemon's uptime runs through a stall and not through a step, so after a gap `up_s` is by that.

**Test.** `test_nor_between_consecutive_readings_of_a_boot_that_stalls` in `tests/device/test_long_visits.py`.

**Cost.** A board with no second clock, which restarts and then stalls, is silent for as long after its boot as it stalled.
