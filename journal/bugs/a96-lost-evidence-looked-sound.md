# A96: lost evidence looked like a sound clock

**Who found it.** An independent test of the operator's tools.

**How it showed.** Readings were five hours out and `stamped` after a restore that lacked the flight which had set the clock, and after damage to both copies of the survey state.

**The cause.** Only the archive that set a clock kept its error, and only in the survey state.

**The fix.** A mote reports the last visit that found its clock wrong, and an archive that lacks it doubts the time around it. [A row for each visit](../visit-rows.md) keeps each finding a second time. If the state is lost, the periods that have no row are in doubt.

**What it costs.** After the loss of both copies, all readings from flights of 0.6.0 and earlier are in doubt until a backup is merged. Over motes of 0.6.0, any lacking visit is a doubt.

**The test.** `test_a_setting_that_the_archive_lacks_is_a_doubt_until_a_merge` and the two after it, in `tests/device/test_lost_evidence.py`.

**A lost witness.** A mote that dies or is wiped cannot report the lacking visit. So while other motes show that the archive lacks a flight, the time after its own last visit to each silent, retired or wiped mote is in doubt. The bounds are that visit and the landing that brought the reading. This marks sound motes too, even those that died long before the lacking flight, until a merge brings it. `test_a_mote_that_was_lost_after_a_visit_which_the_archive_lacks_is_in_doubt_until_a_merge` shows it.

The wider rule would doubt every mote that this archive has not met since. It was not built, since a team that flies a quorum would then have two thirds of its readings in doubt, and such a mote still reports the visit when it is next met.

**What is left.** If this archive meets no mote that the lacking flight met, nothing shows that flight. The archive and the readings then have the same bytes as after a sound clock with no such flight, so only a mark on every reading of every dead mote would be true in both. The marks also end if `fly --recover` is given the list of all motes, since the archive then forgets the lacking flight. `tests/known/test_unseen_errors.py` shows the first case.
