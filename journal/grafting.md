# Grafting

[journal/tree-round.md](tree-round.md) describes what was built, and [journal/tree-round.md](tree-round.md#grafts-keep-b-honest) argues that it is safe.
Runs are of 3,000 motes on the ideal radio unless they say otherwise. Energy is in mJ a mote-hour. Shares are of readings sealed within 90 minutes.

## The problem
A relay that died in mid-round failed the whole round, and every batch was sent again.
A turn on the backbone is what empties a weak battery, so with a tenth of the motes on dying batteries round after round failed, and [promise 7 was breached](rough-ground.md#recovery).

| option | |
| --- | --- |
| warn a mote of its failing battery | It kept the promise, but a mote has no such input, so it was taken out. |
| allow for more losses in every round | A relay has hundreds of motes below it, and an allowance of that size multiplies the rank to send. Not built. |
| keep a second parent | It mends only losses before the assignment, and only where that neighbour has not yet reported. Not built. |
| **the lost relay's parent adopts its children, who keep their indices** | No row changes and no batch gets a new number, so the seal's bound stands as it is. Chosen. |

One relay with 550 to 730 motes below it was destroyed when it had half of the batches. The figure is that hour's mean, on rough ground.

| seed | before: in peace, and with the death | with grafts: the same |
| --- | --- | --- |
| 1 | 61.9, 169.8 | 62.3, 62.5 |
| 2 | 63.3, 137.1 | 61.3, 62.3 |
| 3 | 59.9, 161.1 | 58.9, 60.0 |

## Dying batteries
The first three rows are of the readings of motes that lived, in runs of 8, 5 and 5 hours. The last is by `frostline check`, over 12 hours.

| | rough | harsh | branching |
| --- | --- | --- | --- |
| no grafts, seed 1 | **66.05%** | | **54.14%** |
| the first grafts, seeds 1 and 2 | 99.69%, 99.96% | | **91.43%**, **98.90%** |
| part of the way to the present ones, seeds 1 to 3 | **95.13%**, 100%, 99.96% | | 100%, 100%, 99.84% |
| **as built**, seed 1 | 100% | 99.77% | 99.95% |

The first grafts lacked two things. A graft's route is now chosen by its links, and a relay keeps the last batch that a peer acknowledged. They were not measured one by one.
Rounds still fail now and then as motes die: none of 15 on rough ground sealed nothing, three of 20 on harsh, and two of 20 on the branching outline.

A review found one way to a false seal, which no run had shown. A parent that had taken a child's readings and then lost it could adopt that child again after a reboot.
Had its new readings then been left out, it would have been told of the old ones' fate. Such a child is now refused.

## Fading of 40%
Grafts alone did not mend this, and may have made it worse. So each minute's state of every round was logged, with the links that held it up.

| found | mend |
| --- | --- |
| In about half of the rounds, the reports waited six minutes for one child beyond a link of 0.1 to 0.3. It had never heard that it was accepted. | Such a child is not waited for, unless it has answered a probe. |
| The votes waited up to ten minutes for a few motes that lacked a batch. | A mote that has every batch gives a small branch one to five minutes. |
| Motes that had missed a slow round started another. It drew in the leaves that had voted, which the first round needed as helpers, and its decision never reached 1,700 motes. | Those leaves stay, and tell others to wait. |
| The next round began while hundreds of motes still awaited the decision. | It waits four minutes, and its beacon names the round that is over. |
| A relay that ran out of frames held a round up for twelve minutes, since the wait for a batch grew with the time that the tree had taken. | That part of the wait is at most three minutes. |

Every link is dead for 40% of the time, in spells of a minute, on rough ground. Runs are of 3.3 to 4.2 hours. The mends were made while watching the first three seeds, and the last two were played afterwards, once each.

| seed | from hour | no grafts | grafts alone | the first two mends, and a longer rest | as built |
| --- | --: | --: | --- | --- | --: |
| 1 | 0.3 | **98.54%** | **46.53%**, **62.89%** | stopped after a round of 38 minutes had failed | 99.79% |
| 16 | 0.7 | **96.41%** | 99.19%, **38.62%**, **85.49%** | **94.43%** | 99.56% |
| 17 | 0.3 | **86.66%** | **60.67%**, **98.21%** | 99.83% | 99.94% |
| 21 | 1.1 | | | | **94.11%** |
| 22 | 0.5 | | | | **97.96%** |

**Those in bold breach promise 7, and so both fresh seeds do.** The figures for grafts alone are of several versions, and most are of all readings, without the check.
Rounds now mostly take 9 to 14 minutes, and in none of the last column's runs did the mesh split. Each of the two breaches has a round of over 20 minutes that lost batches.
Where that was traced, a relay had run out of frames. The backbone is near its budget at this rate, and rounds often take fewer batches than are offered.
At 30%, a fresh seed kept the promise. The nine earlier runs at 30% were not repeated.

A spent relay could tell its branch which batches will not come, or could hand that branch to its parent by a graft. Neither was built.

Wrong guesses:
- That renewing a helper's ration of searches with time would mend it. It was kept, but seed 16 then gave the worst run of all.
- That the rest between rounds could be four minutes and a sixth of the round besides. Rounds then took fewer batches an hour than came.

## Where the frames went
Every frame of the same fading was sorted by its sender and its kind. For a round of eight batches, the 30 busiest motes sent 620 to 750 frames each, and only half were codewords.
A round of four cost them 520 to 580, so most of the cost was the round's and not the batches'. Yet rounds took eight at most, and so came every 15 to 20 minutes.

| found | mend |
| --- | --- |
| Fragments went in three copies at each hop, on top of their own redundancy, and often into a dead link first. One mote sent 295. | They go once, and a long burst of them waits for the parent's request. |
| Each request went in two or three copies at each hop. | A hop may lose 30% before it gets another copy, and a route gets five tries at most. |
| A leaf beyond a detour was asked twice for each single codeword. | A small branch is asked once for all batches, and a burst that came by a detour is acknowledged unasked. |
| Helpers repeated codewords that were meant for other peers. | The sender marks those for a detour. |
| A fork sent each pulled peer a burst of its own, 120 frames for a batch of 38. | Peers that ask together share one. |
| Fades counted as loss, and the tree's links under one half grew from about 10 to 150. One of 0.15 carried 1,335 motes. | The estimate is of the link while it is alive. |
| Some routes delivered a quarter of the frames. | The first searches take only good links, and shun helpers that have spent much or are large relays. |
| A few sources in each round were given up, and never heard that their readings had sealed. | A fade is waited out for a child with readings. |
| The first round of a spell mostly aborts, and the branch that it lost heard no least age. The retry met 17 batches. | The root reckons the age by the time that has passed, and such motes keep their younger readings back. |

A round now takes up to twelve batches, and the next comes after 25 minutes. In the third hour the relays had frames for 7 to 12 batches, but once for three. Before, it was 3 to 9. Seven come in each period.
The mends were measured together. At 600 motes, leaving out any one was lost in the scatter, and two seeds gave 278 frames a mote with them and 296 without.

Fading lasts for three hours or a little more. Seeds 21, 22 and 24 were studied. Seeds 41 to 44 were played on the way, and 43 led to the last mend. Seeds 51 to 55 were played once, at the end.

| seed | from hour | before | up to 16 batches, without the last mend | as built |
| --- | --: | --: | --- | --: |
| 21 | 1.1 | **94.11%** | 99.53% in an earlier form | 100% |
| 22 | 0.5 | **98.74%** | 99.82% in that form | |
| 24 | 0.3 | **76.09%** | 99.58% in that form | |
| 41, 42, 44 | 0.3, 0.7, 1.3 | | 100%, 99.84%, 100% | |
| 43 | 1.1 | | **stopped**: two relays ran out in a round of 14 batches, and seven failed | |
| 51 to 54 | 0.3, 0.7, 1.1, 1.3 | | | 100% each |
| 55 | 0.9 | | | **98.78%** |

**Seed 55 breaches promise 7.** Its first round did not abort, so no age was named, and it turned away two batches of 14. The second aborted, and the third came too late for 24 readings.
Seed 24's mean fell from 280 mJ to 178 in the earlier form.
In peace on the radio that sleeps, three paired seeds of 600 motes gave the same figures to the last digit. On the ideal radio, seed 1 for five hours gave a mean of 73.2 against 70.2 before, and a busiest 1% of 182.9 against 175.4.

Wrong guesses:
- That a tree should wait longer for good links, with beacons repeated for a minute and poor links four times as slow. On seed 24 rounds took 15 to 20 minutes in place of 12 to 15, and had frames for 6 to 10 batches in place of 11.
- That fragments could simply go once. Their parent then ran out of patience, and one round sealed 319 of 432 readings although every batch passed. Each fragment that comes now earns a try.
  That has a price: over one very poor route a mote sent 481 fragments.
- That sharing a burst at a fork was needless, since it showed nothing at 600 motes. Without it a fork ran out of frames on seed 21, and six batches of 14 failed.

A spent relay still neither tells its branch nor hands it on.

## Can the fading mode go?
It cannot. Grafts and detours were left on, and motes never concluded that links fade.

| rough ground | with the mode | without |
| --- | --- | --- |
| 600 motes, 10% in spells of 10 minutes | 100%, mean 49.5 | 100%, mean 36.7 |
| 600 motes, 30% in spells of 1 minute | 100%, mean 97.6 | 100%, mean 94.7 |
| 3,000 motes, the same | 99.76%, mean 194.5 | **55.08%**, mean 324.7 |

So it costs a third more where fading is mild and the basin small. To enter it only after a round has failed might save that, and was not tried.

## Recovery
These are the upsets of `benchmarks/stability.py` on seed 1, played for 9 to 15 hours in place of its 17. **None of the 21 breached any promise.**
A cell has the hour at which the backlog cleared, and the energy from the third hour after that against the same survivors with no upset. The aim is at most 1.5.
Only one to three hours were left to compare, and an hour with two rounds costs double, so the ratios are rough.

| | reboots | fog | blackout | burst | batteries | fading | landslide |
| --- | --- | --- | --- | --- | --- | --- | --- |
| rough | 7.3, none | 8.5, 0.69 | 4.0, 1.00 | 4.8, 1.11 | 7.1, 1.06 | 6.2, 1.00 | 8.4, 1.21 |
| harsh | 6.2, **2.06** | 9.1, 1.02 | 4.8, 1.08 | 4.9, 0.94 | 7.2, 0.79 | 6.2, 1.14 | 8.7, 0.92 |
| branching | 9.7, none | 10.0, 1.01 | 4.0, 0.89 | 6.3, 1.36 | 6.9, 0.89 | 6.3, 1.20 | 9.6, 0.89 |

The runs with reboots ended too soon: two left no hour to compare, and the third only one, which had two rounds. Played on to hour 13, that one gave 1.32.
The storm itself is dear, at up to 500 mJ an hour. On rough ground over half of its frames were detours, and nothing sealed while it lasted.
At 600 motes its two hours cost 598 with grafts and 489 without. The runs with batteries came before the last three mends for fading.

## What it costs in peace
Paired runs of seed 1 for 13 hours, and on the radio that sleeps of three seeds of 600 motes for 6 hours.

| | mean, before and after | busiest 1%, before and after |
| --- | --- | --- |
| rough | 77.0, 79.9 | 142.1, 144.2 |
| harsh | 78.4, 77.5 | 179.2, 168.6 |
| calm | 66.6, 67.0 | 118.2, 111.0 |
| rough, `rendezvous` | 71.3, 70.6 | 98.3, 98.3 |

Short runs give a busier 1% than long ones, since the load has had less time to go round.
On the radio that sleeps, grafts at first raised the busiest 1% on rough ground by 6 to 15%. A child that had gone back to sleep looked lost, and so nobody there now calls for orphans after the decision.
