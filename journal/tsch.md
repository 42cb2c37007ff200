# TSCH with Orchestra, as a peer

## The problem
A user who wants a mesh that sleeps would most likely pick IEEE 802.15.4 TSCH, with Orchestra's autonomous schedule as in Contiki-NG.
To say that our own link layer is worth having, that one has to be built well and measured under the same rounds. It is `--link-layer tsch`,
in `rivals/tsch/`.

## What was built
Slots are 10 ms. Each mote's cells follow from its id. Idle cells are declared as samples, and metered by arithmetic.

| slotframe | length | channel | guard time | carries |
| --- | --: | --- | --: | --- |
| unicast, receiver-based | 0.44 s | hops over 15 | 1.4 ms | everything, while a round is due or under way |
| standby, receiver-based | 7.68 s | the drone's | 2.2 ms | keep-alives, and unicasts between rounds. It also hears the drone's call |
| shared | 30.72 s | the drone's | 1.4 ms | enhanced beacons and broadcasts. For a survey's first two minutes it is 60 ms, to find the neighbours |

Every unicast is acknowledged, with up to 8 tries and exponential back-off. The pending bit extends a cell into a burst. Five things differ from Contiki-NG:

- **The unicast slotframe runs only around rounds.** Orchestra's always runs, which cost four times as much at the same length.
- **An acknowledgement has a pending bit too,** so an answer follows its question in the next slot. A burst also survives two losses in a row.
- **The acknowledgement follows at once,** and not after 1 ms. Two of the three guard times are shorter than the standard's 2.2 ms.
- **There is no coordinator.** This mesh has no lasting root or routing tree to take the time from. Neighbours average their times at each keep-alive, and learn their rates from the steps.
- **It has no frame budget.** A frame goes to one receiver only, so a fork of the backbone sends every batch twice or more.

The radio's model gives a link layer no MAC header to write in. So a short frame pays 4 bytes for one, and a full frame goes without, inside a burst.

## The figure
[Later runs](reference-basins.md) share their basins, commit and hours with the default, and only those can be compared with it. One of the three stormed.

Rough ground (`ground.py`, seed 1), 3,000 motes, compiled, at commit 927638f, with start-up. Energies are mJ a mote-hour. Each row is one run.

| unicast slotframe | mean, first 6 hours | busiest 1% | a longer run: mean / busiest 1% | rounds short of votes |
| --- | --: | --: | --- | --- |
| 0.32 s | 369 | 470 | 9 hours: 339 / 410 | 1 of 11 |
| **0.44 s, as built** | **310** | **400** | | 1 of 8 |
| 0.64 s | 293 | 394 | 9 hours: 342 / 458 | 2 of 11, and then a storm of rival rounds |

The last two are level at first. But with 0.64 s the mesh stormed in its ninth hour, and only 93% of readings sealed within 90 minutes, which breaks promise 7.
The run with 0.44 s was shorter than that, so it does not show that such a storm cannot come. The model in the radio's contract expected 541.
Over 50 hours the figure should be lower, since start-up weighs less and the busiest turns are shared more widely. That was not run.
At commit 2377f3a, after more changes to the round, 4 hours with 0.32 s gave 329 / 447, and no round fell short.

With 0.32 s and 0.44 s, `frostline check` finds only promise 6's 1,500 frames broken. The peaks were 3,563 and 4,086, acknowledgements included.
The radio was on for 22 s in an hour at most. The run with 0.32 s ended with a flight, which every mote answered.

| as built, 6 hours | mean | busiest 1% |
| --- | --: | --: |
| idle unicast cells, in a round and awaiting one | 138 | 137 |
| idle standby and shared cells | 70 | 69 |
| sending, receiving and acknowledging messages | 53 | 138 |
| keep-alives | 19 | 26 |
| the first two minutes | 30 | 30 |

Two thirds of the mean is listening to empty cells, for every mote listens through the whole of a round.

## Variants
Rough ground, 300 motes, 6 hours, seed 1, one run each. A single failed round moves a figure by a fifth or more, so small differences mean nothing.

| variant | mean | busiest 1% | |
| --- | --: | --: | --- |
| a unicast slotframe of 0.32 s, as in the rows below unless they say | 228 | 291 | |
| 0.16 s | 420 | 484 | one round was aborted |
| 0.64 s | 203 | 261 | 352 repairs, for 31 |
| 1.28 s | 192 | 243 | 760 repairs; the slowest 1% sealed in 72 minutes, for 59 |
| a guard time of 2.2 ms in every cell | 289 | 347 | |
| the unicast slotframe always running, as in Orchestra | 1,156 | 1,239 | at 0.32 s; its best length was not sought |
| no pending bit in acknowledgements | 262 | 311 | 15 links were given up as silent, for 1 |
| a burst ends at its first loss, as in the standard | 223 | 284 | no worse at this size |

## What failed on the way
- **Keep-alives jammed the standby cells.** Just after start-up they must be frequent, and 99% collided. A model of the clocks alone had not shown it. Motes now stay active until a first round at minute 5.
- **Children jammed their parent's cell.** With a back-off of at most 4 turns, and no answers within a burst, a sixth of rank reports got through and no round sealed reliably.
- **A guard time of 1.4 ms everywhere** lost links for good. At 3,000 motes up to 26 sound links were out of step at once. With 2.2 ms in the standby cell and more keep-alives, at most 3 were seen outside the shorter guard time at once, and they came back.
- **Keeping the frame budget,** at one frame for each message and receiver. At 3,000 motes relays turned batches away or ran out in the third round. With 0.64 s the mesh then stormed, and sealed 65% of readings in time.
- **Four neighbours that lost the time together took each other's,** and stayed an island for good. A mote that has scanned now looks for another time after each round with too few motes, until one has enough.

## What it does not survive
Rough ground, 200 motes, a unicast slotframe of 0.32 s, one run each, from before the last of those mends. No torture was run on it.

| fault | outcome |
| --- | --- |
| a fifth of the motes lose power for 12 minutes | They scan for a keep-alive, and rejoin. Every reading sealed within 90 minutes |
| a quarter are cut off for 2 hours | It healed |
| half are cut off for 8 hours | **It never healed** in the 6 hours that followed. Each half keeps its own time, and neither looks for the other |
| all lose power for 12 minutes | **It never sealed again** in the 6 hours that followed, and spent about 10,000 mJ an hour scanning for three of them |

A mote that hears nobody scans for 60 s in every 16 minutes, which is over 12,000 mJ an hour. A round that nobody expects spreads through the standby cells, at 7.68 s a hop or more,
and rival rounds start meanwhile. With a coordinator, the standard would heal the last two faults, at the price of the part without it scanning all the while.
A data frame's 4-byte header is not authenticated, though the message in it is.
