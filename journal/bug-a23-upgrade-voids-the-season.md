# A23: an upgrade turns every earlier hour `unconfirmed` for good (open)

**Who found it.** An independent test of the upgrade to format 4, with real daemons.

**How it showed.** After a flight, the upgrade and another flight, all hours that had been `complete` were a gap, and still were two windows later. No reading was lost. The documents said that this lasts for a window, and the steps of the upgrade said nothing.

**The cause.** All motes boot, so no round proves continuity, and none vouches for the time between the two flights. An hour needs covers that join up to the last flight. Any restart of all motes does the same, but format 4 asks one of every survey.

**The fix.** None, so it is open. A mote cannot tell a restart from a rollback, and one at a time does not help, since the formats ignore each other. The documents now say what happens, and advise an export before.

**The test.** `test_hours_are_complete_again_a_window_after_all_motes_restart_between_two_flights` in `tests/known/test_motes.py`, which is expected to fail.

**What it cost.** Nothing.
