# A97: a merge bounded an undated flight by an earlier one

**Who found it.** An independent test of the operator's tools.

**How it showed.** Readings of hour 5 had a `latest` of hour 2, the time of the other team's flight.

**The cause.** An undated flight is filed after the flight before it in its own archive, and the next dated flight was taken to have come later.

**The fix.** A merge records which flights were flown apart. An undated flight among them is bounded by the first flight after the merge, or by a visit whose numbers follow the reading.

**What it costs.** `latest` may be empty from the merge until the next flight.

**The test.** `test_an_undated_flight_is_not_bounded_by_another_teams_earlier_one` in `tests/device/test_lost_evidence.py`.

**What is left.** A merge that 0.6.0 made left no such record. Merge the teams' own archives into a new one to mend its bounds.
