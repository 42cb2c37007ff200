# A57: an old backup forked a recovered archive

**Found by** an independent test of the operator's tools.

**How it showed.** After a recovery and a later change of key, merging the lost archive said `CONFLICT`.

**Cause.** A recovery explained an earlier archive only while its own key was in use.

**Mend.** Any later key shows as well that it was finished.

**Test.** `test_a_lost_archive_that_turns_up…`, in `tests/drone/test_two_teams.py`.

[The page of its kind](a41-merge-picks-a-side.md) has the costs.
