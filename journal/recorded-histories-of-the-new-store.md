# Recorded histories of the new store

The store, the flight and the archive were replaced, and a second round and an upgrade were added. [The recorded history](../checks/README.md#a-recorded-history) had [last run](recorded-histories-of-the-new-promises.md) before all that.
This check was made apart from that work, from the promises and the manual. The code was read to drive the new commands, to word the rules on numbers, and to trace breaches.

## What the check lacked
| lack | now |
| --- | --- |
| The fault `blocks` looked for the old log's headers | it loses the oldest, newest or any blocks of one stream |
| No client merged, copied, checked or restored an archive, or renewed an export | `keeping.py` and `--tend`, under D26, D36 to D39 and X24. Every such archive is also held to the rules on values and on `complete` |
| No survey changed its rate or its release under load | `changes.py`. Each daemon is killed at a random write of its upgrade, once or twice |
| "A sound source is not silent" looked only between the last two flights, and a loss at any time excused a mote | each export is held to every span between two calm visits. Three rules of D34 hold it to the numbers: no silence between consecutive readings, each hole counted, and none made up |

On run 11 the old rule on silence had 137 cases, and missed a false silence of six minutes in an early hour. The new one has 1,332 and that on numbers 8,101, and each catches it.
`--mutate` spoils a record in 52 ways, 15 of them new, one for each new rule. Runs 11 and 12 catch all between them. Run 11 alone misses an older one, on readings from before the window.

## Every run
Each has 15 daemons, a quorum of 10 and 8 holders, and the nth mote takes readings as n to the power of −1.2. Unless a row says otherwise k is 30, the window 12 hours, the speed 600, the radio UDP and the protocol `guided`.
The seed is 6300 plus the run's number, but 6310 for run 12, and a repeat keeps its seed. The machine's load was 15 to 54 on 32 cores. A result is by the final rules.

| run | commit | what it has | hours | readings | sealed | flights | result |
| --: | --- | --- | --: | --: | --: | --: | --- |
| 1 | 08bf8021 | 16 faults of ten kinds, a copy and a move among them | 43 | 1,158 | 1,148 | 13 | clean, once D30 was mended |
| 2 | 08bf8021 | `pages`; 18 faults of ten kinds | 44 | 1,202 | 1,015 | 13 | **C13, C14** |
| 3 | bb7d4e90 | window 720, speed 1,800; a restart and a rollback of all | 285 | 7,996 | 6,468 | 2 | **stopped,** of 740 hours. **C13, C14, D34** |
| 4 | bb7d4e90 | co-processors; four rollbacks and five other faults | 40 | 515 | 464 | 8 | clean |
| 5 | bb7d4e90 | all restarted, paused, cut off, and twice rolled back | 42 | 1,024 | 906 | 10 | clean |
| 6 | d681093d | teams, copies and restores; 19 faults | 60 | 1,570 | 1,560 | 12 | **C16** once. D39 three times, by the check's fault |
| 7 | d681093d | meant as an upgrade | 61 | 1,553 | 1,532 | 7 | **void:** the old program loaded the new source. D34 61 times, at boots that were not on record |
| 8 | d681093d | window 720; two restarts and a rollback of all | 171 | 4,509 | 4,500 | 10 | **C13, C14** from hour 157 |
| 9 | d681093d | k raised to 60; 14 faults | 40 | 1,307 | 1,256 | 14 | clean |
| 10 | e54a9a59 | an upgrade | | | | | **void:** 0.3.0 was given a radio's EUI-64, and did not start |
| 11 | e54a9a59 | teams, copies, damage and restores; 10 faults | 56 | 1,512 | 1,493 | 15 | clean |
| 12 | ab96483a | an upgrade from 0.3.0, with 23 kills in mid-rewrite; 16 faults | 50 | 1,301 | 1,287 | 6 | clean, once D30 allowed for 0.3.0 |
| 13 | ab96483a | `pages` on co-processors; 6 faults | 29 | 473 | 473 | 9 | clean |
| 14 | ab96483a | `pages` at speed 150, no fault, to trace run 2 | 10 | 278 | 278 | 3 | clean |
| 15 | ab96483a | `pages`, no fault, to count frames by kind | 4 | | | | not judged |
| 16 | ab96483a | a grid, with uploads; 15 faults | 63 | 7,053 | 2,716 | 12 | clean. No deadline is owed under overload |
| 17 | ab96483a | 31 faults of flashes and clocks; old backups put in place | 44 | 1,191 | 1,179 | 12 | **D29** once |
| 18 | 3c8b03d7 | k = 90; four restarts of all, and 14 other faults | 73 | 5,499 | 4,938 | 8 | **stopped,** of 90 hours. **D29, C13** |
| 19 | a1d48f37 | a team with no archive, rival keys, a recovery; 10 faults | 46 | 1,234 | 1,220 | 10 | **C16** 20 times, and four verdicts lost |
| 20 | a42c3371 | window 24; restarts in turn, all rolled back, all wiped | 48 | 1,216 | 1,187 | 4 | **C13,** by S8 |
| 21 | a42c3371 | `pages` at speed 300; 14 faults, two restarts of all among them | 32 | 748 | 743 | 7 | clean |
| 22 | a42c3371 | co-processors, k = 90; two restarts of all, to trace run 18 | 62 | 3,115 | 3,084 | 6 | clean |
| 23 | a42c3371 | 86 pauses and cuts | 43 | 1,167 | 1,142 | 12 | clean |
| 24 | 50b5ce7e | 21 faults of twelve kinds | 45 | 1,232 | 1,209 | 9 | clean |
| 25 | bee60be4 | as run 17, after the mends | 45 | 1,186 | 1,167 | 12 | clean |
| 26 | bee60be4 | as run 19 | 46 | 1,235 | 1,225 | 10 | **C16** 7 times, after the merge |
| 27 | bee60be4 | as run 2 | 44 | 1,197 | 1,193 | 13 | seals in time. **D34** 49 times |

No run had a wrong value, a false `complete`, or a sealed reading that a quorum owed and lacked. Runs 3 and 18 were stopped since they took up to ten cores, and were judged as far as they went.
Nine pairs of archives each merged alike in both orders, and ten restores by merging gave back the same tables. Of twelve copies made in mid-flight seven were whole, and five were known not to be.

## Faults of the vault
| runs | what happened | cause |
| --- | --- | --- |
| 19 | With no fault between two flights over all motes, hour 34 turned `undecodable`, three more `unconfirmed`, and nine sound motes `behind` | Only three motes' pages are read whole. Two of them had missed neighbouring rounds, so one step of the chain had no two witnesses. `_chain_of` took the older half, which had more frontiers, and the other motes had no page on it. Made-up logs with just those two misses show the same |
| 17, 18 | A reading that was not home lay in no stretch that `missing.csv` names. So did the last hour of an outage | The source's clock was an hour ahead, or behind, and its stamps moved the ends of a silence. A stamp is doubted only if it is after the flight's landing, though the visit had come sooner and had seen the clock |
| 19 | After a merge, seven sound motes were `behind` 19 hours after their first visit | The other team had begun with no archive, and a merge keeps the later time at which a flash was first met. That is by the code, and was not isolated |
| 2 | `pages` spent the budget of frames, and 52 readings of the last calm never sealed | A transfer is tried again every 2 s, with no back-off. All motes ask for `Links` at once, and each duplicate starts a new transfer in reply. So late answers breed frames: 1,276 a mote in hour 0, for 37 under `guided`. At speed 150 only that first hour is bad |
| 3, 8, 18 | After a restart of all, frames rose from about 25 to 700 a mote and hour, once for 124 hours, and seals were late | Missed rounds start refills, and refills seem to make motes miss rounds. It takes daemons that answer late, since run 22 has none of it. A first guess, that reading the flash for a refill holds a daemon up, is not enough: that takes 1.3 ms |
| 20 | Nothing sealed for the 17 hours from a wipe of all to the next flight | S8. Each of those rounds says `roster_in_doubt` |
| 6 | A rolled-back mote was `current`, and then `behind` in a flight over fewer motes | It had been cleared by the first flight's quorum. It was within a window of its loss, and no verdict was lost. d64e0946 has since changed that rule |
| 3 | A source was called silent between two consecutive readings | The second was stamped after the flight's last report, by under two minutes, so it bounded nothing. That says too little, and is never false |

### After the mends
| fault | at bee60be4 |
| --- | --- |
| the broken chain | mended. The made-up logs give a whole chain, and run 26 lost no verdict to it |
| a clock that is ahead | mended. By hand, on six daemons, the open silence began 0.8 hours too late before, and now begins at the visit. A first try with `--trust-clock` showed no fault on either commit |
| a clock that is behind | open. Run 18's archive exports the same silence |
| frames under `pages` | mended: 219 a mote in hour 0 |
| a team with no archive | open |
| new in run 27 | A source is called silent from its visit on, though consecutive readings of that time are home. By the code, that is the cost of bounding a stamp by its source's visit. It says too little, and is never false |

## Faults of the check
| run | fault | mend |
| --- | --- | --- |
| 1 | D30 took readings that were named as missing for refusals | each kind is counted apart |
| 6 | A restore was compared with the export from before a team's merge. Against the right one, by hand, all three were equal | an export follows each merge |
| 7 | Nothing showed that no upgrade had happened | a run fails unless some daemon was killed in mid-rewrite |
| 12 | D30 owed the count of an offer that 0.3.0 refused as `held_up`, and never counted | it need only lie in a named stretch |
| 17 | D34 owed a proof from stamps that later readings overlapped, after a clock was set back | it owes none there |

## Not tried
No run lasted its window of 720 hours, and none was shown to erase pages for room. No two drones were in the air at once, and no merge or check was killed. Rival rosters never arose, since motes showed the second team the first one's roster.
An upgrade, a merge and a change of rate were not played on co-processors or under `pages`. C33 to C35, C37 to C40, D40, X25 to X29 and O27 have no rule.

## After the last mends
Ten of these runs were repeated at 77ef08a3, with 10,922 readings. No value was wrong, no `complete` false and no sealed reading lost. Eight were clean.
Seed 6319 showed A30. Seed 6317 broke D34 twenty times, as it had at f63654b6. All twenty are [one silence, around a jump of one hour](recorded-histories-of-pages.md#seed-6317), which is A31.

| aimed torture, at that commit | seeds | failed | how |
| --- | --- | --- | --- |
| `guided` | 301 to 360 | 303 | 34 motes were still `behind` after their lost hours had left the window |
| | | 304 | promise 7 |
| `pages` | 301 to 324 | 304, 306, 319 | promise 7 |

None of the five was traced. Each earlier miss of promise 7 under `guided` that was traced had rounds that waited for motes in doubt of their roster.

A month of 3,000 motes was begun on the compiled build of 48adc708, and stopped after 17 hours, since each took 22 s on a busy machine. That would be four and a half hours in all.
