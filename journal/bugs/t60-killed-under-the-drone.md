# A mote that was killed during a flight passed for a breach

**Who found it.** An independent test of the testbed's commands.

**How it showed.** On a live mesh that sleeps, `check` said for good that a mote was up and had not answered.

**The cause.** A flight is one command, and deaths were looked for only between commands.

**The fix.** They are also looked for before the flight is recorded. A kill during that recording itself can still be dated late.

**The test.** `tests/live/test_killed_in_flight.py`.

**The cost.** Before a flight is recorded, the testbed restarts those motes and lets the mesh settle. That wait was not measured.
