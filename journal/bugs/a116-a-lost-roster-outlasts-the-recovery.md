# A116: after a recovery, one team's roll call makes the merge a false conflict

**Found by** an independent test of the operator's tools, in a recorded history of real daemons.

**How it shows.** A flight with a backup says `OLD ARCHIVE`, and the team recovers. At any later time, one of two teams calls the roll, and the other then flies a routine flight. Their merge says `CONFLICT`, and exits with 1. The merged archive loses verdicts, and needs another `--recover`.

**Cause.** `Staleness.note_recovery` leaves the digest of the lost archive's roster in `strange_digests`. `_has_made_all_that_was_strange`, in `drone/merging/branches.py`, excuses that digest only while every unknown roster is older than the recovery. Once the second team has met the first team's newer roster, the old digest counts as a roster that neither team has made.

**Fix.** A recovery forgets those digests, since it supersedes their rosters. A merge with a copy that still has one brings it back, which can only make a later merge cautious.

**Test.** `test_nor_is_one_teams_roll_call_after_a_recovery`, in `tests/known/test_merges_after_a_recovery.py`.
