# A82: a backup hid the last flights of an archive that was cut short

**Who found it.** An independent test of the operator's tools, on real daemons. It was in 0.4.0.

**How it showed.** An archive was cut before its table of flights, and merged with a backup from before a roll call. The merge named no damage, the roll call was gone, and an hour was then falsely `complete`.

**The cause.** With no flight left, the archive had no branch, and any backup seemed to have all that it had.

**The fix.** If its record is left, the saves in that give the number of its flights. If not, the merged record allows for a missed flight after its last.
To leave the damage on record instead would have withdrawn every verdict, even with a backup that lacks nothing.

An independent test of the fix found that a second, later backup ended that doubt. It now counts as a save of each branch, and no other archive explains it.

**What 0.5.0 left.** Nothing dates the lost flight, so it was put after the other archive's last. If that was a team's which flew later, its verdicts stayed. [The merge now voids them](../visit-names.md#an-archive-that-has-lost-its-last-flights), as a recovery does.

**The test.** `tests/drone/test_cut_archives.py`.

**What it cost.** If the record is gone too, the merge says `OLD ARCHIVE` unless the cut file's head is the backup's. The first fix lacked that exception, as `tests/drone/test_each_page_and_kill.py` showed. A flight must then meet nearly all motes, and the next key needs `--new-key-for`.
