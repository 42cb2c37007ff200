# A113: the newest archive lost its verdicts when it turned up after a recovery

**Found by** an independent test of flights, backups and merges on real daemons. It is open.

**How it showed.** Eight motes had a quorum of three, and two were retired. The archive was mislaid, and a flight with `--recover` began another. When the first was found and merged, all its lasting verdicts turned `unconfirmed` for good.
The merge blamed another team's roll call. With no mote retired, those verdicts stayed.

**Cause.** `_overtaken` in `drone/merging/branches.py` doubts every flight of an archive that lacks the recovery, even if the motes have shown that this archive made their last visits.
A flight then keeps its verdicts only if it missed at most half a quorum of motes, and `certain_coverages` counts the retired ones as missed.

**Test.** `test_the_newest_archive_keeps_its_verdicts_if_it_is_found_after_a_recovery` in `tests/known/test_archives_that_missed_something.py`.
