# M63: a mote missed or forgot a step of its clock

**Who found it.** An independent test of the mote's store.

**How it showed.** Readings were an hour out and `stamped`, in three ways: the step came before the first reading of a start, the daemon restarted after it, or it came while a visit was opening.

**The cause.** The daemon compared its clock with the uptime only from the first reading on. The flag of a step was only in RAM. And a setting cleared every doubt, though it was worked out for the clock as the opening had found it.

**The fix.** The daemon compares the clocks from its boot on, and every ten seconds. The flag is saved with the setting. The clock counts its breaks, and a setting clears no doubt if that count has changed since the opening. A step while the daemon was stopped counts too, if the mote has readings and has never been set.

**What it costs.** One write of the state at a step, and one integer of RAM. A clock that a time service sets by over 40 seconds just after the first start now marks readings until the first visit.

**The test.** `tests/device/test_clock_steps.py`.
