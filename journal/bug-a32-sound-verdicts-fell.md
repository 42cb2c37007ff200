# A32: sound verdicts fell, and hours stayed `undecodable` with everything home

**Found by** independent tests of the drone and of the operator's tools, and by the project's own list (K23). It is mended in part.

| it showed as | cause | mend |
| --- | --- | --- |
| One flipped bit in `frontiers` voided every verdict | That table was listed among those on which verdicts rest | It is not. The next flight reads all that the motes hold |
| So did the loss of the page `head` | Without the sum of all, a part might be gone with its total | If every part matches its total, `hours` shows whether a source is gone |
| Owners with clocks 7 hours slow named new pages for old hours, which a short flight then withdrew | The name was trusted | If two motes stored the page after a visit that was over three hours later than its name, it stands for the hours since three before that visit |
| A late backlog that did not decode withdrew hours that lacked nothing | Only the span of a batch's hours is known | A verdict that is three hours clear stays if every source's account shows the hour whole |
| A page that only its owner had stored kept hours `undecodable` after a restart of all | It was dropped only under a cover, and none passes such a restart | It is dropped once a quorum that was on its rosters has been met, and no mote calls it sealed. That makes no hour `complete` |

**Wrong guesses.** To move a slow page back by its age as well still withdrew one old hour. To ignore every short page that is named for a covered time would undo [A8](bug-a8-known-missing-batch.md).

**Still open.** If some source has not been heard since that hour, the archive cannot tell whether the backlog has a reading of it. The dated verdict would still be true.
But to keep it would hide a sealed reading that is really gone, as when its source died after the seal. So it falls, until a flight over a quorum decodes the batch. `tests/known/test_lasting_verdicts.py` shows that.

**Tests.** `tests/drone/test_lasting_verdicts.py`, and `test_damage_to_what_no_verdict_reads_costs_none` in `test_two_teams.py`.

**Cost.** While a late batch is short, judging the hours also works out the sources' accounts.
