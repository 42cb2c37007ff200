# A32: sound verdicts fell, and hours stayed `undecodable` with everything home

**Found by** independent tests of the drone and of the operator's tools, and by the project's own list (K23).

| it showed as | cause | mend |
| --- | --- | --- |
| One flipped bit in `frontiers` voided every verdict | That table was listed among those on which verdicts rest | It is not. The next flight reads all that the motes hold |
| So did the loss of the page `head` | Without the sum of all, a part might be gone with its total | If every part matches its total, `hours` shows whether a source is gone |
| Owners with clocks 7 hours slow named new pages for old hours, which a short flight then withdrew | The name was trusted | If two motes stored the page after a visit that was over three hours later than its name, it stands for the hours since three before that visit |
| A late backlog that did not decode withdrew hours that lacked nothing | Only the span of a batch's hours is known | A verdict that is three hours clear stays if every source's account shows the hour whole |
| A page that only its owner had stored kept hours `undecodable` after a restart of all | It was dropped only under a cover, and none passes such a restart | It is dropped once a quorum that was on its rosters has been met, and no mote calls it sealed. That makes no hour `complete` |

**Wrong guesses.** To move a slow page back by its age as well still withdrew one old hour. To ignore every short page that is named for a covered time would undo [A8](a8-known-missing-batch.md).

**A second mend.** If some source had not been heard since that hour, the verdict still fell, lest it hide a sealed reading that was gone. But the dated verdict is true either way, and promise 4 replaces it only for a reading that is *known* to be missing.
So it now falls in two cases only: a source's numbers show a hole within that very hour, or every hour of the batch has a verdict that lasts, so that no gap would tell of its loss. Otherwise the batch's newest hours are `undecodable`, and the source is named as silent.
The batch's age was weighed as evidence and dropped. It places the oldest reading only within two hours, of which one lacks nothing.
`frostline check` had excused any hour in such a batch's span. It now wants a sealed reading of that hour to be missing.

**Tests.** `tests/drone/test_lasting_verdicts.py`, and `test_damage_to_what_no_verdict_reads_costs_none` in `test_two_teams.py`.

**Cost.** While a late batch is short, judging the hours also works out the sources' accounts.
