# A27: flights on time are overdue for a window after a recovery

This page is of 0.3.0. [Dated verdicts](../dated-verdicts.md) has the mend that came later.

**Found by** an independent test of the drone, on real daemons, after [the first mend](overdue-after-a-recovery.md). One of the operator's tools saw the same after all motes had restarted, as at an upgrade.

**How it shows.** With flights every 1.5 hours and a window of 4, `fly` said `OVERDUE` once after a `--recover`, and three times if the archive had been lost. Nothing is lost by that.

**Cause.** Only a flight that was sure of its whole window puts the next one off. For a window after a recovery or a restart of all none can be, since no mote vouches for the time before.

**Two mends were tried, and both are undone.** Each let a flight with no current quorum put the next one off, and so narrowed promise D24.

| the flight that put the next off | why it is undone |
| --- | --- |
| saw the lost rosters close and heard a quorum, or reached back to within an hour of that closing | A quorum that is not current may hold nothing. In an independent test of the drone, such a flight put the deadline off by a window, and an operator who flew when told lost 207 of 1,855 sealed readings |
| took all from every mote in service, none with flash errors | It too went by who had answered, and not by what they could vouch for. Retired motes may hold sealed readings, and on a desk the deadline then stayed past their window though the motes were reinstated |

A false `OVERDUE` costs a flight, and a late deadline costs readings.

**After a restore too.** An independent test of the drone, on real daemons, found that [a roster which opens after a missed flight](recovery-presumes-named-motes-silent.md) makes `fly` say `OVERDUE` since the first window, for about a window. That is a cost of that mend, and is left: a lost `--reinstate` [would have voided](voided-flights-put-the-next-off.md) the same flights, and the archive cannot tell that there was none. `test_a_roster_that_a_missed_flight_opens_does_not_make_the_next_overdue` is expected to fail.

**Tests.** `test_nor_one_that_ends_a_recovery_over_motes_that_hold_nothing`, in `tests/device/test_lost_records.py`, fails with the first mend. These are expected to fail: `test_nor_does_the_recovery_of_a_lost_archive` and `test_each_flight_after_a_recovery_puts_the_next_off_by_a_window` there, and one case of `test_a_flight_that_takes_all_from_every_mote_puts_the_next_off` in `tests/device/test_restarts.py`.
