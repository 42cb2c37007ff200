# A96: lost evidence looked like a sound clock

**Who found it.** An independent test of the operator's tools.

**How it showed.** Readings were five hours out and `stamped` after a restore that lacked the flight which had set the clock, and after damage to both copies of the survey state.

**The cause.** Only the archive that set a clock kept its error, and only in the survey state.

**The fix.** A mote reports the last visit that found its clock wrong, and an archive that lacks it doubts the time around it. [A row for each visit](../visit-rows.md) keeps each finding a second time. If the state is lost, the periods that have no row are in doubt.

**What it costs.** After the loss of both copies, all readings from flights of 0.6.0 and earlier are in doubt until a backup is merged. Over motes of 0.6.0, any lacking visit is a doubt.

**The test.** `test_a_setting_that_the_archive_lacks_is_a_doubt_until_a_merge` and the two after it, in `tests/device/test_lost_evidence.py`.

**What is left.** A mote that dies or is wiped before this archive meets it again cannot report the lacking visit, so its wrong times have no mark. This is open because only that mote and the other archive hold the finding, and the readings are the same bytes as a sound clock's. A merge mends it, unless that archive is lost.

One fix has not been tried. Other motes can show that this archive lacks a flight, and the readings of every mote that it has not met since could then be put in doubt. That would mark sound motes too, and nothing would give the doubt any bounds. It would still miss a flight that met no surviving mote. `tests/known/test_unseen_errors.py` shows the bug.
