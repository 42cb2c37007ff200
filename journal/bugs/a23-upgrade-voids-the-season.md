# A23: an upgrade turns every earlier hour `unconfirmed` for good

This page is of 0.3.0. [Dated verdicts](../dated-verdicts.md) has the mend that came later.

**Who found it.** An independent test of the upgrade to format 4, with real daemons.

**How it showed.** After a flight, the upgrade and another flight, all hours that had been `complete` were a gap, and still were two windows later. No reading was lost. The documents said that this lasts for a window, and the steps of the upgrade said nothing.

**The cause.** All motes boot, so no round proves continuity, and none vouches for the time between the two flights. An hour needs covers that join up to the last flight. Any restart of all motes does the same, but format 4 asks one of every survey.

**No fix is possible.** A mote cannot tell a restart from a rollback, so anything may have sealed between the two flights, and be gone. An old hour could be spared only if no reading of it could seal then. Three rules were tried, each stronger than the one before.

| an hour needs no later flight once | but |
| --- | --- |
| flights have been sure of it for over a window, so that its readings have sealed or expired | a source that is down does not age its readings, and seals them when it returns |
| a flight has also met every mote, and taken all that was pending | a flash from before can be put back, with a reading that the drone never saw. [An earlier rule of this kind](../independent-check.md) was broken so |
| every mote can also count all that it accepted, with no boot in between | the source may be a mote that the drone's file lacks, or a second device under one id, which the drone has never heard |

In each case there are two seasons which the drone cannot tell apart. In one the motes only restart. In the other the old reading seals first, and they are rolled back. So a rule that calls the hour `complete` in the first gives a wrong answer in the second, and promise 4 excuses neither.
Nor does promise 4 owe that `complete`, since the flight after the restart hears no current quorum.

What can be said of such an hour is in `complete_until_flight` of each export: it lacks nothing that sealed before that flight. And a restart that is no upgrade costs nothing if it is made in turns, each of which leaves a quorum running, with a seal between them.

**The tests.** `tests/device/test_restarts.py` plays both seasons against the last two rules, and the restart in turns. `test_hours_are_complete_again_a_window_after_all_motes_restart_between_two_flights` in `tests/known/test_motes.py` is expected to fail.

**What it cost.** Nothing.

**Since 0.3.0.** `test_a_restart_of_all_costs_only_the_hours_between_two_flights_and_the_three_before` in `tests/device/test_restarts.py` tells this history, and `test_the_survey_goes_on_and_only_the_hours_between_two_flights_are_unconfirmed` in `tests/upgrade/test_first_flights.py` that of an upgrade.
