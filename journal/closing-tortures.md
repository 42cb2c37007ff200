# The tortures and the fuzzers of release 0.4.0

The release owed 300 seeds of each kind of torture on its last source. **That was missed.** Six kinds of 300 seeds take about 22 core-hours, and the last source had about one.

## What was played
Each seed was new, and was played by `frostline torture` on the compiled simulator. The round changed much between the first two commits. The third differs from the second by a few lines of the timetable and of the flash's room.

| kind | core-seconds a seed | 6f9c7223: played, failed | 3a03e2a1 | 959168a9, the last source |
| --- | --: | --: | --: | --: |
| plain | 55 | 42, 0 | 32, 0 | 12, 0 |
| `--settings` | 61 | 42, 1 | 31, 0 | 12, 0 |
| `--aimed` | 29 | 42, 2 | 33, 0 | 13, 1 |
| `--aimed --upkeep` | 42 | 42, 2 | 31, 1 | 13, 0 |
| `--aimed --clocks` | 51 | 42, 2 | 32, 1 | 13, 0 |
| `--aimed --wear` | 43 | 42, 6 | 31, 1 | 12, 0 |

The four aimed kinds had the same numbers at 6f9c7223, so they shared their basins and first faults. Later each kind had numbers of its own.
Seeds that were still playing at the end are not counted, which favours the short ones. `--settings` draws windows of up to 720 hours, but plays 64 hours at most, so no long window filled.

Of the smaller tortures, at 3a03e2a1: 118 of 500 tiny surveys, 7 of 60 aimed overflights, 10 of 30 storms on relays, and 4 of 6 on fading links. Two seeds were played with `--branches`. None of these failed.

## Every seed that failed
| commit | kind and seed | promise | cause |
| --- | --- | --- | --- |
| 6f9c7223 | all four aimed kinds, 5016 | 7 | A lone mote kept every turn (below). Mended: the plainly aimed seed passes now. |
| 6f9c7223 | wear 5033 | 2, by the monitor | The monitor was wrong (below). The seed passes now. |
| 6f9c7223 | wear 5017, 5025, 5030; aimed and clocks 5041 | 7 | S8: half of the motes were wiped or silent. |
| 6f9c7223 | settings 5021 | 7 | S5, at lossy necks. The flood reached all 308 motes in 30 s, but the owner had heard of only 181 after nine minutes. Its second wave began the count anew, and the page closed at 136. |
| 6f9c7223 | upkeep 5010 | 7 | Seven times k was offered, and relays ran out of frames while over a hundred motes refilled. 27 of the 34 owed were in time. |
| 6f9c7223 | wear 5037 | a lone mote refills | It copied 11 pages within 40 minutes and passed the next flight, but lacked copies six hours later. Its flash was meant to be full, and copies make way for anything, as in S4. The erasure was not traced. |
| 3a03e2a1 | wear 9601 | 7, and `behind` too long | S8: ten of 16 were wiped. One of them took no writes until hour 29.9, so no visit could date its loss before hour 32.8. It was `behind` for a window from then. That the checker counts from an earlier visit is inferred from these times. |
| 3a03e2a1 | clocks 8411 | 4, in the archive | The checker asks for more than the promise, and is unchanged. Seven hours from before the window stayed `complete` with an earlier flight's date, since the next met only motes that had lost those hours. |
| 3a03e2a1 | upkeep 7225 | 7 | S8: all motes were wiped. |
| 959168a9 | aimed 6046 | 4, in the archive | As 8411: six hours from before the window stayed `complete` with an earlier date. |

## A lone mote kept every turn
In seed 5016 nothing sealed for twelve hours, from before the first fault. One mote of 90 had one link, which delivered 3% out and 6% in. Its call was tried often enough to get through, and the reports of the other 89 were not.
Alone in its page, it was its own heir. All who followed its wave forgot their heirs and waited for an election, and its next wave always came sooner.

| mend | result |
| --- | --- |
| Any minority that cannot seal puts its next turn off by six crossings. | The small test passes. One reading of a quarter that was cut off for days took 2.1 hours, where 1.5 are allowed. |
| The same for at most a sixth of a quorum, as in 3a03e2a1. | Both pass, but a test of spreading fails (below). |
| The followers keep their own timers until the terms of such a wave come. | In the small test all six then began turns, and the first seal took over 90 minutes. |
| **The followers of at most a sixth of a quorum elect early, unless its terms come.** | Chosen. The seed passes. A larger group that is heard and cannot hear may still keep the turns. |

A lone mote that waits falls behind in its count of turns. When its link comes back, its wave no longer outranks the others', so it joins theirs after the close.
While nothing can seal, its pending readings then need a second shared round to leave it.

## The monitor took a failed write for an erasure
In seed 5033 half of a flash's writes failed. A record of a share landed though its write had failed, so the mote never finished that share, and struck the record out later.
The monitor allows for that, but took the record to be of the mote's latest page, and another had begun by then. It now reads the name from what landed.

## What the fuzzers reach
Line coverage of a short run at 6f9c7223 showed 92% of the statements in the functions of the round, 92% of the refill's and 81% of the store's. The refill's carrying between stripes is only partly reached.
No case reached the store's erasure, the upgrade's reading of a flash or the archive's files, and none spoilt the stream of copies. So there are three more fuzzers: `full-flash`, `former-flash` and `archives`.

2,000 spoilt archives showed one bug. If a row of `totals` was edited to name no table, the file passed for whole, and every reader was told to try again, for ever. That is mended.
Three others had both the header's format and the head spoilt, and were refused as being of a later release.
An archive of 0.2.0 has no checksums, so edits to it went unnoticed, and it is held only to not crashing and to losing nothing in the mend.

Cases without a failure, on the source of 3a03e2a1: frames 150,000, archives 400, full-flash 100, former-flash 1,000, refills 5,000, requests 10,000, visits 10,000, answers 5,000, csl 50,000, coprocessor 50,000, flash 5,000, streams 5,000, lost-blocks 5,000. `make fuzz` makes a million of most, and was not run whole.
The fuzzer of frames first failed by itself, on a report that it had bent beyond packing.
