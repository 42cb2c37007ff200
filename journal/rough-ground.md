# Rough ground

[journal/tree-round.md](tree-round.md) describes what was built. Frames are a mote-hour's, and energy is in mJ a mote-hour. The basins of
3,000 motes came from a separate generator of the model that `shadowing` now implements, so `benchmarks/stability.py` draws other ones of the same grades.

## The problem
On shadowed links, with no fault at all, the mesh could stop sealing for good. Every round was logged, with the true delivery of each link on which a branch
was lost. Nearly all of those delivered 0.05 to 0.3 towards the parent, where the child believed 0.4 to 0.8. One frame heard scored 0.35, and a report within
0.25 of the child's own count was overruled by it. Orphans then called more rounds, each failure bought more flow, and spent relays fell mute.

## The estimator
| | hours | frames | mean | busiest 1% | rounds that failed |
| --- | --: | --: | --: | --: | --: |
| rough, seed 1, before | 12 | 75.0 | 120 | 210 | 5 of 26 |
| harsh, seed 1, before | 12 | 100.4 | 129 | 305 | 10 of 38 |
| harsh, seed 2, before | stopped | | | | nearly all, from the third hour |
| rough, seed 1, the estimator alone | 24 | 44.4 | 79.0 | 134 | 0 of 27 |
| harsh, seed 1, the same | 24 | 51.7 | 78.3 | 167 | 0 of 29 |
| harsh, seed 2, the same | 8 | 55.4 | 80.7 | 221 | 0 of 9 |
| calm, before | 24 | 39.2 | 64.7 | 99.6 | 0 of 25 |
| calm, the estimator alone | 24 | 39.4 | 64.0 | 100.6 | 0 of 25 |
| calm, all of this, with the new time and standing too | 24 | 41.0 | 65.9 | 102.5 | 0 of 25 |

The last row has 53 readings in a batch for 55, and was not compared with a mote that lacks only this page's changes.
A round's worst trunk link went from 0.05–0.3 to about 0.35–0.6. Shunning grey links, and remembering which had been bridges or had cost a round, was no longer needed.

With damping and detours too, 50 hours each, and `frostline check` clean on a flight at the end. Seeds 11 to 15 had not been looked at before.
Each cell is the median of five seeds, and their range.

| | frames | mean | busiest 1% | worst storm ratio | least sealed in 90 minutes |
| --- | --: | --: | --: | --: | --: |
| rough, seeds 1 to 5 | 47.4 (47.2–48.9) | 82.8 | **130.2** (125.0–133.8) | 1.42 | 99.99% |
| rough, seeds 11 to 15 | 46.8 (45.4–47.5) | 81.7 | **125.3** (122.4–128.3) | 1.45 | 99.98% |
| harsh, seeds 1 to 5 | 55.9 (55.8–56.5) | 84.3 | **165.7** (162.8–183.6) | 1.46 | 99.98% |
| harsh, seeds 11 to 15 | 56.3 (55.4–57.5) | 84.7 | **167.7** (166.4–175.8) | 1.46 | 99.98% |
| calm, one seed | 42.8 | 68.7 | **94.7** | 1.36 | 100% |

A week in which one mote in a thousand dies every two hours, with a roll call each day, was clean too. On rough ground it took 50.8 frames and 128.4 mJ, with a storm ratio of 1.63,
and on harsh ground 62.0 and 187.3, with 1.85. They sealed 99.96% and 99.80% within 90 minutes.

Calm ground cost 95.4 before this work. With stripes, 12,000 motes at k = 3,200 on rough ground sealed every reading that was due within 90 minutes, over 7 hours,
at 142 frames and 360 mJ for the busiest 1%.

The aims were 50 frames and 125 on rough ground, and 62 and 190 on harsh. **Rough ground's busiest 1% misses its aim by 4% on seeds 1 to 5,** and by 1% over all ten. Codewords are over four fifths
of the energy. They cost 60 mJ over 8 hours and 65 over 24, probably as trees lengthen to spare the busiest. None of these lowered the figure:

| tried | hours | busiest 1% | without |
| --- | --: | --- | --- |
| a link's extra frames priced at half the neighbourhood's price, against twice; rough and harsh | 24 | 134, 167 | 134, 167 |
| twice as long a wait for a better parent; rough 1, harsh 1 and 2 | 8 | 165, 211, 229 | 161, 199, 221 |
| prices less steep in the load, 220 bytes a fold for 140; rough 1 | 50 | 133 | 126 |
| half as much time again for the tree to grow; rough 1 | 50 | 127 | 126 |

Pricing links was taken out again. Steeper prices were then tried on rough seeds 1 to 3 for 50 hours, where the mote of the time gave 126.8, 132.3 and 130.7:

| tried | busiest 1% |
| --- | --- |
| 100, 90 or 70 bytes a fold, on seed 2 | 128.8, 129.7, 131.0 |
| neighbours' old loads advanced by the mean's growth, on two seeds | 132.0, 129.4 |
| **100 bytes a fold, and a least cost of 0.04 hops** | 130.4, 132.5, 128.2; calm 93.6 |
| the same with 0.02, and a longer wait where few neighbours are left | 125.2, 131.8, 128.8; calm 95.6 |

All lie within the spread of seeds, so the search stopped. Estimating links from beacons alone (`--protocol beacons`), at 600 motes, cost 70.7 for 65.5 on rough ground and 85.6 for 89.2 on harsh.

## No cliff to full rank
When the outer code's rows do not go round, each mote is now due several, and not all. With 19% of 3,000 motes dead and no roll call, the mean mote spent 322 mJ for 530.
With 12% and 15% dead it spent 96 and 92, for 83 and 84 before. Each is one run of 5 hours.

## Recovery
`stability recovery` at 600 motes breached no promise, and its worst cell was 1.32. At 3,000, where budgets bind sooner, seven runs of 21 breached promise 7.
Each cell is the energy from the third hour after the backlog cleared, against the same survivors with no upset. The aim is at most 1.5. Breaches are in bold.

| before, seed 1 | reboots | fog | blackout | burst | batteries | fading | landslide |
| --- | --: | --: | --: | --: | --: | --: | --: |
| rough | 1.21 | **1.21** | 0.96 | 0.98 | **0.97** | 0.93 | 1.29 |
| harsh | 1.00 | **0.68** | 1.00 | 1.02 | 0.66 | 1.03 | 0.62 |
| branching | 1.07 | **2.15** | 1.12 | **1.12** | **0.90** | 1.06 | **1.19** |

Those seven were played again after the mends, most for fewer than the 17 hours, and none breached a promise. The shares are of the readings that were owed within 90 minutes.
Before, they are of runs cut short after 8 to 10 hours.

| seed 1 | before | cleared at hour | after | cleared at hour | hours played |
| --- | --- | --: | --- | --: | --: |
| rough, fog | 94.8% | 9.7 | 100% | 8.5 | 13 |
| harsh, fog | breached | 12.2 | 100% | 10.8 | 13 |
| branching, fog | breached | 15.2 | 99.85% | 11.6 | 17 |
| rough, batteries | 64.8% | 7.1 | 100% | 7.4 | 10 |
| branching, batteries | 64.5% | 10.3 | 100% | 7.4 | 12 |
| branching, burst | 96.6% | 7.2 | 100% | 6.7 | 11 |
| branching, landslide | 1,251 of a backlog of 2,104 in time | 16.9 | all in time | 11.3 | 17 |

The branching fog's cell is now 1.05, and its burst's 0.88 over two hours. With no upset, that ground costs what it did, to the rounding of the earlier figures.
On seed 2 the branching burst kept the promise with 99.25%, and its batteries with 100%. So did the three fogs and the landslide, before the last two changes to batteries and retries.
**The other cells have not been measured again,** and all of these runs came before spent motes were [spared while links fade](#fading).

| cause | seen as | mend |
| --- | --- | --- |
| Fresh readings had no priority over those up to three hours old. | After a fog or a burst, rounds met 40 to 75 batches and took 4 to 16, of all ages. | The root declares an overload, and older readings become backlog. |
| Rounds displaced one another. | After a fog a tree took about 15 minutes, but a mote gave it up at 11 for the next. On the branching ground nothing sealed until 84 minutes after the fog. | A mote that left one round undecided allows the next 45 minutes. |
| A mote told of better links only hourly. | This was inferred from the slow trees, and was not measured alone. | It tells at once when its links improve as a whole. |
| A round carries only what one relay can. | A backlog drained at about 250 readings an hour, in rounds 35 minutes apart. | They are 25 minutes apart while there is a backlog. |
| The root was lost, on a poor link. | 1,389 of 1,393 motes then waited 35 minutes. | A branch with most of the roster starts the next round. |
| A turn on the backbone is what empties a weak battery. | Ten rounds or more in a row failed. Each failure drained more motes, at up to 447 mJ an hour. | The host warned of a failing battery, and that counted as load. **This was taken out again.** |
| What a retry turned away waited a further period. | 39 readings were late, or 1.9%, with the other mends in place. | The next round comes at once. |

The warning was a new input to the mote, as a low-voltage comparator would give. But a mote may learn only from frames, its sensor, its flash and its clock, so it was taken out.
Its code is in commits 714735e and 595dc28, and the two rows for batteries above are with it. Without it, both breached promise 7 again: 85.1% sealed within 90 minutes on rough ground, and 80.3% on the branching one (commit 25a791d).
[Grafts](grafting.md) later mended that, and all the cells were measured again.

Smaller rounds were not tried in its place: deaths follow the frames relayed, so they would recur with the same traffic.
The warning did not make rounds safe either. On the branching ground failing motes still became relays, and three rounds in a row failed in the run above.

Wrong guesses:
- That a failing battery should simply wait the longest before its beacon. That mended both runs. But with every battery failing, rounds took 9 to 24 minutes and
  turned a third to four fifths of their batches away, probably because a large equal cost favours few, poor hops. As load it is measured against the mean, and such a basin seals as usual.
- That closer rounds would clear the landslide's backlog. They left 532 readings late, since lost roots cost more than was gained.
- That the rule for necks would excuse the burst. It excuses the burst's own hour, and rightly not the next, whose readings fit.

## Fading
The first torture with `fade` showed that no estimator helps there. With links dead for 30% of the time in spells of ten minutes, a round of two minutes loses one link
in twelve. A backup parent would mend only those lost before the plan, and only where a neighbour has not yet reported. A detour mends any, and leaves the tree alone.

All runs below are on rough ground with every link fading. "30%/1" means dead for 30% of the time, in spells of 1 minute. A share is of readings sealed within 90 minutes,
and frames are a mote's in an hour.

### At 330 motes
| | 30%/1 | 30%/10 |
| --- | --- | --- |
| the first detours | 9.8%, at 220 frames | 86% |
| routes of up to 3 helpers, without waiting | 87% | |
| **up to 6 helpers, and waiting for a link to come back** | 100% on 3 seeds, at 86 to 109 frames | |

These were wrong turns:
- hurrying on a rival's beacon;
- scaling the limit on how long a mote is busy by the round trip;
- retransmitting empty `Assignment`s;
- a threshold of evidence for each mote, which was too strict;
- letting a trail's window expire in the middle of a burst;
- a period of 35 minutes after batches were turned away.

### At 3,000 motes: how many batches a round takes
Here frames bind. These shares are of all readings, without `frostline check`.

| | 20%/1 | 30%/10 | 30%/1 |
| --- | --: | --: | --: |
| before the period was mended | 98.35% | 97.25% | 70% (88% on seed 2) |
| a third of the batches | 100% | 99.2% | 73% |
| **half of the batches** | 100% | 99.9% | 93.2% |

### At 3,000 motes: where the frames went
The checker owes the 90 minutes for nearly every reading at 30%/1, and even at 40%/1, where at most 28 motes were silent. The guess was that the lateness came at the onset.
Some did, but most came from later rounds, in which a relay ran out of frames, fell silent and lost its branch after some 25 minutes. Captures of the busiest motes showed why.

| found | mend |
| --- | --- |
| Two helpers on crossing trails echoed each other: one sent over 1,100 codewords of one batch in five seconds. | A helper remembers the last 64 that it passed on. |
| A detour carried requests but about one codeword in eight, and the relay sent three batches into it again and again. | One batch at a time, and a pause after a burst that was mostly lost. |
| In a stalled round, probes and other short messages over detours were over half of the busiest hundred motes' frames. | Relays are watched less often. |
| A fresh tree took on 13 batches, and the busiest mote spends 110 to 170 frames on each. | Eight at most. |
| A mote that had missed every round started one, knew nothing of fading, drew in the whole mesh and lost it, three times running. | Reports and beacons spread the news. A branch of over half the motes starts again at once. |
| Overdue readings started a round while the decision was still travelling, and over 1,000 motes never heard it. | They wait for the root's time. |
| Batches were turned away blind to age, so some readings lost three draws in a row. | The decision names a least age, reckoned so that about eight batches are offered. |

The least age travels in the decision's `starved`, which has no other use while links fade. So runs without fading keep their bytes.

Runs of 4.6 hours, judged by `frostline check`. The mends were made while watching the first seven. Seeds 6 and 7 were played only afterwards.

| fading | seed | from hour | before | after |
| --- | --: | --: | --: | --: |
| 30%/1 | 1 | 0.3 | **81.72%** | 99.88% |
| 30%/1 | 2 | 0.3 | **82.17%** | 99.92% |
| 30%/1 | 3 | 0.6 | | 99.88% |
| 30%/1 | 4 | 0.45 | | 99.92% |
| 30%/1 | 5 | 1.4 | **88.31%** | **94.84%** |
| 30%/3 | 1 | 0.3 | **74.61%** | 99.96% |
| 30%/3 | 2 | 0.6 | | **98.96%** |
| 30%/1 | 6 | 0.8 | | **97.78%** |
| 30%/1 | 7 | 1.2 | | 99.56% |
| 20%/1 | 1 | 0.3 | | 100% |
| 30%/10 | 1 | 0.3 | | 100% |
| 40%/1, for 3.3 hours | 1 | 0.3 | | **80.14%** |

**Those in bold breach promise 7.** Every run after the mends kept the 3 hours. The old code did not always fail: seed 1 from hour 1.5 gave 99.92%, and seed 3 from hour 1 gave 99.84%.
In each of these breaches, a relay ran out of frames and a round sealed few batches or none, while readings were already waiting. On seed 5 the fading began in the middle of a round.

These were tried and left out:
- Asking better links of a search's first rings, preferring helpers with frames to spare, and fewer copies on a detour. Together they lowered the busiest mote's frames for a batch from about 130 to
  110 or 120, in single runs, but stricter rings made rounds longer. Spare codewords on a detour gained nothing.
- Holding back all readings under 25 minutes after a round that turned batches away. Rounds then alternated between too full and nearly empty, and five runs of seven breached, the worst at 86%.
- Watching leaves less often too. Two rounds hung for 45 minutes, most likely because a leaf that is overheard now and then was never asked for its lost vote.
- Repeating beacons for two minutes, and renewing the ration of searches with time. Each was played too seldom to judge.

### At 3,000 motes: keeping spent motes out of the way
Captures of those breaches showed, for each round, which relay limited it, what that relay had spent, and what it then used.

| found | mend |
| --- | --- |
| The penalty for spent frames was linear, and capped at 15 seconds. Most motes had spent 300 to 700, so one that had spent 1,350 cost only two or three hops more, and still got a branch of 347. | The wait is 120 s for a spent mote, and falls by e for each 250 frames that are left. |
| Most rounds were limited by a relay that had spent under 500. Its estimate of a link already showed the fading, and the root halved the result again: 200 frames a batch, where it used under 100. | The relay reckons on a PRR of 0.45, which is 100 frames a batch, and the root takes its word. |
| A spent relay of 10 motes limited a round to no batch. | A branch of up to a twentieth of a quorum limits nothing. |
| A relay that had run out of frames, and so lost its parent, became the next root. | A mote with under a quarter of its frames starts no round. |
| A relay of 216 motes spent about 1,000 frames as a helper. | Such a mote helps no detour either. So a helper's frames need no place in the reports. |
| Requests were repeated six times over a detour, in three copies at each hop: 400 frames of one mote in a round. | They are repeated twice. |
| After a failed round and an abort, readings that had already been sent stayed out of the next round, and they were the oldest. | Where links fade they go again, and the abort names a least age. |
| Inviting eight batches brought nine or ten, so some of the oldest were turned away. | Six and a half are invited. |

The runs are judged as above. Seeds 11 to 17 were played only afterwards, once each, together with the changes for overloads and failing batteries.
The other runs of the last table were not repeated. The mends were not measured one by one, and the digests of `benchmarks/digests.py` did not change.

| fading | seed | from hour | before | after |
| --- | --: | --: | --: | --: |
| 30%/1 | 5 | 1.4 | **94.84%** | 100% |
| 30%/1 | 6 | 0.8 | **97.78%** | 99.96% |
| 30%/3 | 2 | 0.6 | **98.96%** | 100% |
| 30%/1 | 3 | 1.38 | | 100% |
| 30%/1 | 11 | 0.5 | | 99.96% |
| 30%/1 | 12 | 1.4 | | 100% |
| 30%/3 | 13 | 0.9 | | 99.88% |
| 30%/1 | 14 | 1.0 | | 100% |
| 30%/3 | 15 | 1.39 | | 99.96% |
| 40%/1, for 3.3 hours | 1 | 0.3 | **80.14%** | **98.54%** |
| 40%/1, for 3.8 hours | 16 | 0.7 | | **96.41%** |
| 40%/1, for 3.8 hours | 17 | 0.3 | | **86.66%** |

On seed 15, motes ran out of frames in two of the last three rounds, which sealed no batch and five of seven. That was too near the run's end to count.
On seed 17 nothing sealed after minute 133: one round failed after 39 minutes, and the mesh then split among several.

The first guess was that rounds could simply carry more. Ten batches, a larger reserve for control and short bursts of fragments on a detour, with the old penalty, made four runs of five
fail rounds or take almost nothing, as more relays ran out of frames. All three were left out.

At 40% the trouble is more often time than frames. One round of 37 minutes failed with no mote out of frames, and 218 motes used up their ration of searches in it, against 22 in a round of 11 minutes.
Renewing that ration, and ending a stalled round sooner, were the next things to try, and [grafting.md](grafting.md#fading-of-40) has what came of them.

## The overloaded neck
Two lobes joined by a file of five links of 0.52, offered 8,000 readings in 10 hours (`stability neck`). Four seeds sealed 5,606, 5,983, 6,221 and 6,084, with no breach of the
new rule. [Before](necks.md), on a like basin, thrashing sealed 4,067 to 6,720. So the worst case is gone, and the best is no better.

## Wrong guesses
- That frames missed before a stranger's first always count against it. After a partition they made the only link to the other side look surely grey, and `test_necks.py` failed.
  A link is now called grey only after a report, or after many more frames.
- That a mote which missed a round always learns so from the next plan. Not if that plan's root missed it too, as shadowed seed 32 showed. The first verdict that does not vouch now starts a refill.
