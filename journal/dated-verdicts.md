# Dated verdicts, a true deadline, and what a source may lack

An hour was `complete` only while covers joined from its start to the last flight. So an upgrade, a blackout, restarts in turn or two deaths on the usual route voided the season (A23, A24, A14).
The deadline had the opposite fault: a first flight over wiped motes put it off, and keeping it lost 244 of 988 sealed readings.

## Verdicts
**The change.** `complete_until_flight` was already a fact that stays true, so it is now the verdict, with its take-off as `complete_as_of`. A flight that is not the last must be three hours clear of the hour, or the verdict would speak of an hour whose readings were mostly pending.
No table changed. Archives that real daemons of 0.2.0 and 0.3.0 had filled gave the same 995 and 755 readings and the same verdicts. After the upgrade each kept its hours up to three before its last flight.

**That alone was not enough,** which was the first wrong guess. On seven daemons, with two deaths on the usual route at hour 98:

| | hours that were `complete` and lapsed, of 95 |
| --- | --: |
| 0.3.0 | all, by its rule |
| dated verdicts | 4, and the next 6 never were |
| with witnesses too | 0 |

Four of six motes that restart in turn likewise lose the three hours before the last flight.

**Witnesses.** Motes already prove, round by round, that nothing sealed between two rounds, and each keeps the time since which it has heard every such proof. The drone used that only for written-off motes.
Two such motes hold a codeword of every batch that sealed, so their indexes are a full list. What was missing was the last link, from their last vote to the flight. One more field gives it: each mote's last vote since its boot. A quorum with the same one is that proof once more.

| tried for the last link | why not |
| --- | --- |
| a horizon that equals the take-off, as a sign of a loss before the round that the drone named | A visit in the same second gives the same number, and a mote's first round after a boot does not date the boot |
| the last sealed round in each index | A mote may have voted in a later round, been rolled back, and then voted in an empty one |
| any last vote that is among a witness's rounds | A witness may hold a later round as a copy, and the index does not say so |

All three were judged by reading. The rule that stays needs a quorum within one round's interval, so it does little for a basin that takes hours to fly. Nor does it help if every mote misses a round. That is what is left of A23, and it needs logs that prove their own unbroken runs.

**A fourth cause of a replaced verdict stays.** A restored archive, or a retired mote that speaks, shows that a cover may have been false when it was made. To keep it would be a false `complete`. In 0.3.0 a recovery took every cover. Now one stays if it is *certain*: its flight met all motes but half a quorum, and left no batch short. Any roster's majority has one of those motes.
To date the fork by each mote's last clean visit would keep more, but one holder of the lost roster that is rolled back defeats it.

**The first flight.** Its hours are named, and are no gap. That deleted the rule that told a late first flight with erasures from one without (`first_window_s`, `has_met_a_loss`). The price is that the line about erased readings is printed for every late first flight.

## The deadline
0.3.0 took any first quorum for sure of its window. Now a flight moves the deadline only if a quorum vouches for the time since the last such flight, or if every mote that may hold anything has been emptied.

- The first way takes a mote's own word for the time before the drone met it, which a verdict does not. Without that, a healthy survey that is flown over one quorum is overdue at the end of its first window. A wiped mote, a copy of a first image that no round has cleared, and a second flash under one id give no such word. A majority that is set up again from copies before any flight does, and nothing can show it.
- The second mends A27. [It was tried before](bugs/a27-overdue-for-a-window-after-a-recovery.md), and undone since a reinstated mote could hold readings. It is now worked out afresh from each mote's last report, so a reinstatement brings the deadline back.
- To leave out the motes that a roll call had just written off was rejected: four wiped motes of six then write off the two that have the readings. So after a restart of all, one silent mote holds the deadline until it is met or retired, and `fly` names it.

## Keys
A26 has no mend within the protocol, so a mote that has never had the key in use gets it only by `--give-key`. The word is not stored, since a backup would have it too. That deleted the witness of a sortie, the debt of a key and the wait for a landing. A mote that was sent this key before gets it again unasked, since it learns nothing new.

## Sources
Two health reports of one boot account for all that a source accepted between them, once each visit takes all that it keeps. So accounts need no new table, and work on old archives: the 480 and 240 refusals in those two came out exactly.
The rule errs towards doubt. Every restart is a silence, and so is time that lies over a window before a visit, though the mote seldom needed the room.

## Trials of suspected faults
| suspicion | result |
| --- | --- |
| An export after a restore replaces corrected times | Does not repeat. The flight that made the correction also left health reports, whose loss refuses the export (`test_a_restored_archive_replaces_no_export_with_corrected_times`) |
| A restore loses the `--reinstate` of one mote, which seals under a roster that closed on its silence | Does not repeat on three routes. The doubt of a missed flight ends only once that mote's partners are met (`test_a_lost_reinstatement_of_one_mote_hides_no_seal`) |
| 0.2.0 wrote off a retired mote, which rejoins after the upgrade while others seal under the old roster | **Repeats,** with a false `complete`. Mended: the stand-in for 0.2.0's rosters may lack such motes (`test_nor_was_a_mote_that_an_earlier_release_had_written_off`) |
| Motes that left a roster are rolled back, and seal under it, cut off | Not played again. It is the fourth thing that [safety assumes](../docs/seal.md#when-the-roster-changes), and from inside it is a long crash |
| Readings are `expired` at their sensor and `sealed` in the archive | Repeats on 0.3.0 if the source misses the decision. The archive is right, since the holders heard it. With no expiry by time the same source stays `pending` |
| A backup by `VACUUM INTO` is `DAMAGED` | Only the header's journal mode differs. Mended |

A28 is mended by taking a visit for the archive's own if it is older than both the mote's last and the first flight that noted its time in the air. That hides a lost flight only if its confirmed clock was slow enough to date it so. For A29 the record notes a twin at each visit.

## The check
`python -m tests.device.test_random_seasons 0 99` plays 100 seasons of six motes, with restarts, rollbacks, wipes, partitions, roll calls and partial routes. In 1,288 flights, 146 of them with a sealed reading lost, no verdict was false or taken back without cause, no lost reading lay in a whole period, and no deadline had passed over a reading that a later flight brought.
Witnesses moved the cover in only 7 of those flights, so their evidence is mostly the argument and the aimed tests.

## A second reading of the witnesses: two false verdicts
Someone who had not written the rule tried to break it. It gave a false `complete` in two histories. Both were found by argument, played on a desk (`tests/device/test_witnesses.py`), and found again by Spin.
They have one cause. A witness takes *others'* word that nothing sealed without it, and a copy of a first image could give that word. The drone guards against a copy only by not counting that mote, which was enough while each mote spoke for itself.

| history | mend, in `mote/repair/freshness.py` | its price |
| --- | --- | --- |
| Two of six motes are cut off before their first vote. The others seal, and are set up again from copies. All then vote in what passes for the survey's first round, which proves that nothing sealed before it | On a real device, a round that names no `previous` leaves `missed` at that vote | Witnesses vouch only from the first visit after the first round |
| Two of nine miss a roll call's news, and are cut off with the two that it wrote off. The other five seal, and are set up again from copies. The four prove continuity under the old roster. The copies then take the new one for news, and make up the quorum with the same last vote | On a real device, a first boot does not make a roster news. Only the drone's admission does | Next to none: the drone has met every member of a new roster |

The second also needs what [safety assumes](../docs/seal.md#when-the-roster-changes) away, but it takes less than that page says, and promise 4 allows no exception for rollbacks.
**Rejected:** the drone could count from its first meeting with the newest flash of the quorum. But it need never meet a copy, since that mote may get its own flash back, as in the test's second case. A copy that still runs 0.3.0 lacks the second mend.

`model/witnesses.pml`, since deleted with the code that it stood for, had three motes, a quorum of two and three rounds, unless more are named. Every mote may reboot, be rolled back or be a copy, any number of times, and miss any round or decision.

| search | result | states |
| --- | --- | --: |
| overlapping rounds, with late votes and decisions | holds | 9,109,255 |
| four rounds | holds | 1,606,394 |
| a roll call among four motes, of which two are faulty | holds | 26,308,516 |
| without the first mend | a false `complete` | 207,407 |
| without the second | a false `complete` | 22,724,836 |
| a boot keeps a mote's standing; a vote from before a boot counts; last votes may differ; a proof takes one witness fewer | a false `complete`, each | 249,377 at most |
| the witness vouches though both others have restarted | it can | 1,118,554 |

After the mends, 71 random seasons were played in which two motes stayed up, though often cut off or frozen, while the other four were rolled back, wiped or set up from copies. In 918 flights, 199 of them with a sealed reading lost, witnesses moved 24 covers and no verdict was false.

Only argued: a second roll call, at which motes rejoin; erasure, which raises `lost` as for any mote; and stripes, for which the rule is off. A twin that nobody hears with the other defeats this rule as it does the old one.

## What "known to be missing" means
In `torture --aimed --clocks --seeds 510026`, a backlog sealed after its hour's date, 46 motes then lost their flash, and the batch no longer decoded. The hour turned `undecodable`. Its sources had already given every reading of it, so the checker saw no cause.
The archive cannot know that: a batch that does not decode shows only the span of its readings' hours. It could keep the dated `complete` until a source's numbers show a hole, which is never false. But a dead source shows none, and a sealed reading that is really lost would then leave its hour `complete`.
So a sealed batch that does not decode stays a cause. The checker now asks for just that, and for the hour to be in that batch's span. Before, a missing reading of any hour excused every hour.

## A jump that no visit has seen
In [a recorded history](recorded-histories-of-pages.md), a source's clock jumped back 12 minutes. Its later readings came home in batches, and their numbers ended a silence at the first one's stamp. Seven earlier readings were not yet home, and by true time they lay up to 12 minutes past that end.

The archive cannot tell this from a sound source that took the same readings 12 minutes earlier, and whose seals took 12 minutes longer. Stamps, numbers and pages are the same bytes in both.

| option | why not |
| --- | --- |
| bound a stamp by the time in its page's name | A reading may wait for any time, so that shows only a clock that is ahead. And it lets another mote's clock move a source's times, which promise 4 forbids |
| widen each silence by a margin | A jump has no bound |
| let numbers prove nothing since the source's last visit | Never false by true time. But a source that dies on day 29 would be silent for the whole month, with all its readings home and numbered in a row. Promise 4 asks for the time after which nothing is known |

So the ends stay readings' times, with the error that promise 4 gives those: the source's own drift and jumps since its last visit. On the axis of the exported series the silence is right, and the seven lie inside it. The next visit measures the jump, and widens the silence to hold by true time too.
The manual had claimed more than that, and now says this. No code changed.
