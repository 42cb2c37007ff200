# K27: a stopped clock's own readings never sealed

**Who found it.** [The test of S7](s7-stopped-clock-holds-a-round.md), which left them out. A daemon has its uptime, so this takes a host with one clock.

**The cause.** A mote reports once its flood has settled, and only a timer says so.

**The fix.** A clock that shows the very same instant in two turns has stopped (`mote/pages/standstill.py`). Such a mote reports at once and never leads, and each frame that it hears winds its timers on by a quarter of a second.
Its monotonic time stays, so nothing ages or expires by this. Any looser sign would let an owner with a fast clock make sound motes think themselves stopped.

**The test.** `test_its_own_readings_seal_while_it_has_frames` in `tests/mote/test_stopped_clock.py`.

**What is left.** Promise 6 allows 1,500 frames in any hour of the mote's own clock, which is then 1,500 for good. So no fix can last.
The mote leaves the rounds at about 1,050, and keeps the rest for the drone. In five meshes of 24 it had spent 437 to 1,383 after 12 hours. Motes that have no other relay are then cut off. A radio that sleeps cannot work at all without a clock.

**What it costs.** Nothing while the clock runs.
