# Retired motes of another format were presumed silent though they answered

**Found by** an independent test of the operator's tools, on real daemons.

**How it showed.** Retired motes that had missed an upgrade refused the drone, and went on sealing under a roster that it took for closed. An hour was `complete` without their reading.

**Cause.** Only a visit that opened counted as an answer.

**Mend.** A refusal, which is under the mote's own key, counts too.

**Test.** `test_a_retired_mote_of_another_format_keeps_its_roster_open`, in `tests/device/test_lost_records.py`.

**Cost.** None.
