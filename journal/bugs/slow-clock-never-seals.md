# A daemon with a slow clock sealed nothing, though it harmed nobody

**Who found it.** An independent test of the clocks, with real daemons.

**How it showed.** At 0.35 of the right rate none of its nine readings sealed. Before [it was kept out of the mesh](stopped-clock-stops-sealing.md), all did, down to 0.1.

**The cause.** The limit of 0.4 was far above the rate that does harm.

**The fix.** It is 0.08. With no limit, among eight daemons in one hop, a rate of 0.05 left 21 of the others' 68 readings late or unsealed, and sealed two of its own nine. At 0.1 all its own sealed, and none of the others' was late in one run, and 1 of 66 in another on an overloaded machine.

**The test.** `test_a_mote_whose_clock_stands_still_is_to_the_mesh_as_a_dead_one` in `tests/device/test_fates.py`.

**What it cost.** A slow daemon was not tried as a relay in a deep tree. [In the simulator](s7-stopped-clock-holds-a-round.md) a rate of 0.1 delayed nobody among 64.
