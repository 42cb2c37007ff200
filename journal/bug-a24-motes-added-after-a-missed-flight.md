# A24: motes that are added after a missed flight cost the earlier verdicts (open)

**Found by** an independent test of the rules for a missed flight, on real daemons.

**How it showed.** A restore lost one plain flight. The operator then replaced a mote, or added two, with a quorum of 3. Every earlier hour turned `unconfirmed` for good. It came with the rules for a missed flight.

**Cause.** A mote that is met for the first time counts like a wiped one, which may have held a missed roster. More than half a quorum of those put all motes in doubt, and that makes a gap.

**Mend.** None yet. To excuse every new id is unsafe: it may have been added before the missed flight, have sealed under its roster, and have been wiped. The ids that the other motes knew could tell the two apart, but the archive does not keep them from one flight to the next, and a flight of an earlier release tells none.

**Test.** `test_motes_that_are_added_after_a_missed_flight_cost_no_verdict`, which is expected to fail, in `tests/device/test_lost_records.py`.

**Cost.** None.
