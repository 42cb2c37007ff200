# A24: motes that are added after a missed flight cost the earlier verdicts

This page is of 0.3.0. [Dated verdicts](../dated-verdicts.md) has the mend that came later.

**Found by** an independent test of the rules for a missed flight, on real daemons.

**How it showed.** A restore lost one plain flight. The operator then replaced a mote, or added two, with a quorum of 3. Every earlier hour turned `unconfirmed` for good. It came with the rules for a missed flight.

**Cause.** A mote that is met for the first time counts like a wiped one, which may have held a missed roster. More than half a quorum of those put all motes in doubt, and that makes a gap.

**Mend.** A roll call tells a quorum of every id that it takes in. So if all but less than a quorum have kept their flash and did not know an id, it was on no missed roster. To excuse every new id would be unsafe: the mote may have sealed under that roster, and have been wiped.

**That mend could give a false `complete`,** as a reading of it suggested and a test then showed. Motes that did not know an id were taken for proof, though a roll call need not have told them: one of an earlier release told nobody, and one of this release counted visits that broke off after the opening.
Added motes then sealed under the missed roster, out of the drone's reach, and the hour was `complete` without their reading.
Now the excuse holds only if the backup had been flown with by a release that tells ids (`tells_ids_s`). And a roll call takes in new ids only if a quorum of its visits got far enough to tell them.

**The excuse was also lost** if an earlier flight or sortie had told the motes, and the doubt ended later. The record now keeps what each mote first showed (`shown_ids`), until the doubt ends or a second flight is missed.

**Still open, and no mend is possible.** More than half a quorum of motes that are wiped or retired may have been most of a missed roster, and have sealed under it among themselves.
`test_most_of_a_roster_do_not_uphold_a_backup_against_those_who_had_the_next` plays that, and the reading is then really gone. The drone hears the same whether or not it happened. [Older hours cannot be spared](a23-upgrade-voids-the-season.md) either. `fly` now warns of it.
Ids that `provision --first-id` skipped count too (`test_ids_that_were_skipped_…`): they are skipped just because a lost file may have given them to motes.

**Tests.** In `tests/device/test_lost_records.py`: `test_motes_that_were_not_told_of_ids_…`, `test_motes_that_are_added_after_a_missed_flight_cost_no_verdict` and `test_added_motes_that_the_missed_flight_knew_of_…`. `test_motes_that_are_wiped_after_a_missed_flight_cost_no_verdict` is expected to fail.

**Cost.** Two more fields in the record of rosters. A backup that has not been flown with since the upgrade gets no excuse for added motes.

**Since 0.3.0.** The two expected failures now pass, as `test_motes_that_are_wiped_after_a_missed_flight_cost_no_earlier_verdict` and `test_nor_do_ids_that_were_skipped`, in the same file.
