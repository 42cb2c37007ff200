# Where the time goes

The main job is to seal a reading. This page times it at full size, beside the least that the hardware could need.
`python -m benchmarks.turn_times --rate K` prints the figures. It plays 3,000 motes on rough ground and on the simulated board, and looks into each mote once a second.
Real processes would time their host and not a mote, since they have only the ideal radio. The first hour is left out, and each run is one basin.

## Before the work on the round
These runs are of commit 34f8e37f: six rounds of basin 302 at k = 800, and 18 of basin 301 at k = 3,400, which is about all that it could carry.

### How long it took, and the limit
| | k = 800 | k = 3,400 | the limit |
| --- | --: | --: | --: |
| a round, until 90% of the motes have voted | 456 s | 484 s | 35 s, or 4 s on radios that never sleep |
| the typical reading, from its offer to its seal | 23 min | 21 min | one round, if rounds were free |
| the slowest 1% of readings | 39 min | 47 min | the contract allows 90 min |
| frames in a mote's hour: mean, 99th percentile | 75, 437 | 363, 916 | the budget is 1,500 |

The furthest mote is 34 hops from the leader, and a seal takes four crossings: the flood, the reports, the page and the votes.
A hop takes 10 ms for a waking, a full frame, its acknowledgement and two reactions of a processor. A page is 290 frames, which is 1.25 s on its way up and again on its way down, if relays pass it on as it comes.
That is 4 s in all. A mote that samples twice a second adds a quarter of a second to each of the 136 hops, which makes 35 s.

### The phases
Each cell has the seconds from the round's start until half of the motes, 90% and the last had finished. They are medians over the rounds.

| the mote has | k = 800 | k = 3,400 | the slowest hop on the way to the last, at each rate |
| --- | --: | --: | --: |
| joined the tree | 39, 66, 86 | 62, 89, 116 | 4, 28 |
| reported its readings | 61, 108, **244** | 86, 137, **262** | 68, 60 |
| stored its share | 354, 444, **699** | 383, 465, 544 | 181, 58 |
| voted | 366, 456, 700 | 398, 484, 576 | 18, 20 |
| heard the outcome, if it needs to | 599, 738, 888 | 584, 606, 676 | 126, 81 |

### What the motes did until 90% had voted
All the work of those hours is laid to the rounds, so the first four rows are upper bounds. The processor's is the board's 2 ms for each result of the radio.

| share of all motes' time | k = 800 | k = 3,400 |
| --- | --: | --: |
| sending | 0.021% | 0.020% |
| listening | 0.057% | 0.044% |
| computing | 0.019% | 0.013% |
| on flash | 0.002% | 0.002% |
| waiting for the page to close and come down | 65% | 61% |
| waiting for the other votes | 16% | 17% |
| waiting for the flood to come | 9% | 12% |
| waiting for a neighbour to wake and take a message | 4% | 4% |
| waiting for children's reports and votes | 4% | 4% |
| waiting in the flood's pauses and calls | 2% | 2% |

### Why the last were last
All motes are alike, and no fault was played. The last were waiting for others, in two ways.

- **Depth.** The tree is 44 to 48 hops deep, since it goes round tired relays. A usual hop takes 1 or 2 s, and 3 s with the page.
- **One stalled hop.** The reports, the page and the outcome each end with a hop of one to three minutes. In the two slowest phases at k = 800, the parent mostly had nothing on the air meanwhile, and was waiting for a child. In at most a sixth of those hops was the sender short of frames.

The page closes only when the last report has come, so that one hop holds up all 3,000 motes, and they go on sampling while it does.

**So the motes mostly wait, and what must change is how they coordinate.** A round takes 13 times the limit. Its length sets both the number of pages in an hour and the energy of the samples.

## After it
The same basins were played at commit cfbff8a5, which has [fuller pages](filling-the-round.md), [quiet turns](quiet-turns.md) and [scouts](scouts.md). There were five rounds at k = 800 and 19 at 3,400. The limits are as above.

| | k = 800 | k = 3,400 |
| --- | --: | --: |
| the typical reading, and the slowest 1% | 24 and 38 min | **11 and 21 min** |
| joined the tree: half, 90%, the last | 47, 81, 101 | 65, 104, 129 |
| reported | 74, 115, 234 | 83, 126, 202 |
| stored its share | 328, 398, 518 | 288, 343, 386 |
| voted | 344, **418**, 577 | 296, **357**, 430 |
| heard the outcome | 616, 706, 889 | 453, 473, 619 |
| the slowest hop of the reports, and of the page | 62, 45 | 14, 24 |
| sending, listening, computing, on flash | 0.025%, 0.058%, 0.022%, 0.003% | 0.025%, 0.058%, 0.018%, 0.003% |
| waiting for the page, the other votes, the flood, all else | 62%, 15%, 12%, 11% | 57%, 15%, 19%, 10% |
| frames in a mote's hour: mean, 99th percentile | 78, 455 | 369, 884 |

The long tail of the page fell from 255 s to 120 at k = 800, and from 79 s to 43 at 3,400. At the higher rate the last motes are now mostly just the deepest, and wait for a neighbour to wake.
At k = 800 a stalled hop still ends the reports and the outcome.

**What stands in the way.** A round still takes 10 to 12 times the limit. The tree is over 50 hops deep where 34 to 37 would do, and a hop takes 1 or 2 s where a sample comes every half second.
Both are the price of sparing frames: the flood pauses so that the tree goes round tired relays. And it is frames that set the rate, not time. [The forks near the leader run out of them](filling-the-round.md#what-binds) while the mean mote spends a quarter of its budget.
[A round with many trees](forest.md) spreads that load, and sealed a third more in its best hours, but [does not hold such a rate](rate-and-energy.md#the-forest-does-not-hold-5000).

## Calm weather, snow and a backlog, before the work on coordination
These runs are of commit cee0b594, whose round is that of release 0.6.0 but for its fixes of urgent rounds. Each has 3,000 motes at k = 800 on basin 3201, on which nothing was tuned.

    python -m benchmarks.turn_times --hours 5 --seed 3201
    python -m benchmarks.turn_times --season snow --grade harsh --from-hour 3 --hours 9 --seed 3201
    python -m benchmarks.turn_times --season partition --from-hour 5 --hours 9 --seed 3201

The last run times the four hours after a third of the motes, which had been cut off for two, were joined again.
A round's limit is counted as above, from the fewest hops that reach every mote: four crossings at 0.26 s a hop. A backlog's limit is about 0.7 hours. That is some 2,000 waiting readings, at the 3,700 an hour that the same mesh carries as a busy survey, less the 800 fresh ones.

| | calm, rough ground | snow, harsh ground | a backlog, rough ground |
| --- | --: | --: | --: |
| rounds timed | 8 | 16 | 14 |
| seconds until 90% have voted, and the limit | 446, 36 | 740, 27 | 402, 36 |
| the tree's depth, and the fewest hops that would do | 54, 35 | 50, 26 | 51, 35 |
| minutes to seal a fresh reading: typical, slowest 1% | 23, 39 | 29, 73 | 20, 76 |
| pages that failed for too few votes | 0 of 10 | 1 of 17 | 2 of 14 |
| joined the tree: half, 90%, the last | 60, 94, 114 | 130, 193, 291 | 54, 86, 110 |
| reported | 85, 131, 259 | 176, 258, 493 | 80, 120, 220 |
| stored its share | 376, 425, 516 | 636, 696, 930 | 332, 382, 482 |
| voted | 391, 446, 624 | 659, 740, 1,005 | 342, 402, 509 |
| heard the outcome | 642, 738, 892 | 987, 1,017, 1,157 | 596, 708, 866 |
| the slowest hop of the reports, the page and the outcome | 38, 48, 135 | 120, 198, 66 | 46, 68, 94 |
| sending, listening, computing, on flash | 0.024%, 0.056%, 0.021%, 0.003% | 0.042%, 0.062%, 0.017%, 0.002% | 0.027%, 0.070%, 0.021%, 0.004% |
| waiting for the page, the flood, the other votes, all else | 61%, 15%, 13%, 11% | 58%, 19%, 13%, 10% | 64%, 13%, 13%, 10% |
| frames in a mote's hour: mean, 99th percentile, most | 85, 469, 914 | 146, 658, 1,404 | 142, 668, 1,413 |

A round is followed for only 20 minutes, so snow's last figures are lower bounds.

**Why the last were last.** The last report mostly waited for a child's report, and the last share for a neighbour to wake and take a message. In at most one in fourteen of those hops was the sender short of frames. The page closes only with the last report, which comes about twice as late as 90% of them.
After the partition the mesh sealed 12 pages in four hours, and the mean mote spent a tenth of its budget. So the backlog was held back by the pace of the rounds, and not by the radio.

## The same, after it
The same commands were run at commit 2ff2167e, which has [all the changes of coordination](coordination.md). The limits differ a little, since other motes led.

| | calm, rough ground | snow, harsh ground | a backlog, rough ground |
| --- | --: | --: | --: |
| rounds timed | 8 | 13 | 13 |
| seconds until 90% have voted, and the limit | **211**, 29 | **458**, 31 | **346**, 37 |
| the tree's depth, and the fewest hops that would do | 46, 28 | 62, 30 | 64, 36 |
| minutes to seal a fresh reading: typical, slowest 1% | 19, 31 | 25, 51 | 18, 33 |
| pages that failed for too few votes | 0 of 9 | 0 of 14 | 0 of 13 |
| joined the tree: half, 90%, the last | 31, 46, 60 | 83, 125, 222 | 54, 86, 131 |
| reported | 46, 70, 107 | 103, 150, 304 | 75, 124, 220 |
| stored its share | 172, 197, 234 | 361, 428, 706 | 285, 329, 375 |
| voted | 183, 211, 268 | 377, 458, 763 | 294, 346, 423 |
| heard the outcome | 277, 296, 330 | 675, 801, 1,004 | 452, 468, 508 |
| the slowest hop of the reports, the page and the outcome | 20, 26, 30 | 164, 197, 185 | 32, 35, 27 |
| sending, listening, computing, on flash | 0.049%, 0.113%, 0.045%, 0.005% | 0.070%, 0.091%, 0.026%, 0.003% | 0.031%, 0.073%, 0.024%, 0.004% |
| waiting for the page, the flood, the other votes, all else | 58%, 15%, 13%, 14% | 58%, 17%, 15%, 10% | 61%, 17%, 12%, 10% |
| frames in a mote's hour: mean, 99th percentile, most | 74, 426, 1,048 | 126, 579, 1,250 | 128, 666, 1,291 |

The calm run times a survey's first hours, which flatter both commits. After the eighth hour, when relays are worn and wait longer, [a run of 25 hours](the-long-tail.md) had 347 s against 502.

**What stands in the way.** A calm round takes 7 times its limit, and the motes still wait for 99.8% of it. The tree is 1.6 to 2 times as deep as it need be, which is the price of sparing worn relays, and a relay cannot send the page while it receives it. In snow the stalled hop is as long as it was, since only quiet rounds were mended. A backlog is bound by the page's size, which is the leader's RAM, and by the round's length.
