# A6: a mistyped `--retire` was kept for good

**Found by** an independent test of suspicions about the operator's commands.

**How it showed.** `0-5` for `0,5` retired four living motes, whose sealed readings no flight could then fetch. Two that were retired while they answered counted as having left the old roster, and sealed under it what a current quorum lacked.

**Cause.** A retired mote was never visited, always counted as having moved on, and nothing took a retirement back.

**Mend.** A retired mote that answers is visited, and is given no key. From then on it has left no roster, until the operator retires it again. The record keeps each roster that closed only on the operator's word, and opens it again if too few are left to have moved. The motes that it left out then vouch for nothing until it has closed once more, and the covers since its closing are void. `--reinstate` takes a retirement back.

**Tests.** `test_motes_that_were_retired_by_mistake_are_heard_out_and_can_be_reinstated` and `test_a_retired_mote_that_answers_keeps_its_roster_open`, in `tests/device/test_lost_records.py`.

**Cost.** A roster that opens again can leave a gap, even where its members alone had made the quorum. Whoever holds a stolen mote can have readings in its name archived. A roster that an earlier release closed cannot be opened again.
