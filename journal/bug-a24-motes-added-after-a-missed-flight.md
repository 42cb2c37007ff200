# A24: motes that are added after a missed flight cost the earlier verdicts (partly open)

**Found by** an independent test of the rules for a missed flight, on real daemons.

**How it showed.** A restore lost one plain flight. The operator then replaced a mote, or added two, with a quorum of 3. Every earlier hour turned `unconfirmed` for good. It came with the rules for a missed flight.

**Cause.** A mote that is met for the first time counts like a wiped one, which may have held a missed roster. More than half a quorum of those put all motes in doubt, and that makes a gap.

**Mend.** A roll call tells a quorum of every id that it takes in. So if all but less than a quorum have kept their flash and did not know an id, it was on no missed roster. To excuse every new id would be unsafe: the mote may have sealed under that roster, and have been wiped.

**Still open.** The archive does not keep what ids the motes knew. So the excuse is lost if an earlier flight or sortie has told them, and the doubt ends later. Wiped and retired motes still cost the verdicts, since nothing shows what they held.

**Test.** `test_motes_that_are_added_after_a_missed_flight_cost_no_verdict`, whose last case is expected to fail, and `test_added_motes_that_the_missed_flight_knew_of_may_have_held_its_roster`, in `tests/device/test_lost_records.py`.

**Cost.** It relies on the ids that the missed flight told, as a recovery does. A flight of an earlier release may have told none, so added motes that alone held its roster and were then wiped would be overlooked.
