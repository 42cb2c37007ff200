# One daemon whose clock stood still stopped the sealing of all

**Who found it.** An independent test of the core, with real daemons.

**How it showed.** One system's clock of sixteen was stopped, and 174 of the others' 181 readings were late. With that mote dead, none was.

**The cause.** A mote answers frames at once, but reports and votes by its timers. So it joined each round and never reported, and a parent gives up only a child that is silent.

**The fix.** A daemon whose clock runs at under [0.08](slow-clock-never-seals.md) of the uptime neither takes nor sends frames of the mesh (`Standstill` in `device/clock.py`), and `sensor status` says so. To the others it is dead.

**The test.** `test_a_mote_whose_clock_stands_still_is_to_the_mesh_as_a_dead_one` in `tests/device/test_fates.py`.

**What it cost.** That mote's readings wait for the drone or for the clock. It needs a second clock, so a simulated mote, or a board whose uptime stops too, is not helped.
