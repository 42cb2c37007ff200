# A52: a merge dropped a backup's shares, and a corrected layout

**Found by** an independent test of the operator's tools.

**How it showed.** A backup gave back none of the shares that damage had taken. And two motes whose places one team had put right were swapped again.

**Cause.** Only the shares that the newest archives still named were kept. Whoever flew last gave the layout.

**Mend.** All shares are pooled. The record counts how often its layout was mended, the higher count wins, and `CHECK LAYOUT` names what differs.

**Test.** `test_a_backup_gives_back_the_shares…` and `test_a_mended_layout_stays…`, in `tests/drone/test_two_teams.py`.

[The page of its kind](a41-merge-picks-a-side.md) has the costs.
