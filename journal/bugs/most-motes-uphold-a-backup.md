# A backup that had missed a roll call was upheld by the motes that were never told of it

**Found by** an independent test of the mends of the archive, on real daemons.

**How it showed.** Six of eleven motes, cut off from the five that had the new roster, made an hour `complete` without a sealed reading. A wiped mote could be one of the six.

**Cause.** A majority was taken for proof, since a roll call hears one. But to be heard is not to be told, and a wiped mote has forgotten.

**Mend.** A roster has a quorum, and seals only if most hold it. So a flight relies on the record only if all but half a quorum show, with the flash that they had then, that they never held a later one. Otherwise it calls no roll either, since its roster would spread over the evidence. It admits no mote while the doubt lasts. That ends when all are met or retired, and if too many of those could show nothing, nobody vouches for the past.

To call such an archive old would be simpler, but each restore would then cost the season's verdicts, and a backup's one flight would lock the true archive out.

**Test.** `test_most_of_a_roster_do_not_uphold_a_backup_against_those_who_had_the_next` and its neighbours, in `tests/device/test_lost_records.py`.

**Cost.** After a restore that lost a flight, only flights over nearly the whole basin confirm anything, until the dead have been retired.
