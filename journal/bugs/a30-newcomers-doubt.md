# A30: a newcomer's archive left every mote `behind`

**Found by** the project's own test of merges.

**How it showed.** A second team flew without a copy of the archive. After the merge no mote was `current` for a window.

**Cause.** It had doubted every mote, since the flights that it missed might have made a roster. The merge kept that doubt, and the later of two first meetings with each flash.

**Mend.** The doubt goes if the other team was in the air for all the missed visits. One flash counts from its first meeting with either team.

**Test.** `test_a_team_that_began_with_no_archive_leaves_no_mote_behind`, in `tests/drone/test_merge.py`.

[The page of its kind](a41-merge-picks-a-side.md) has the costs.
