# Sharing the load

## The problem
With spreading guided, the mean mote spent 60 mJ an hour and the busiest 1% spent 245 (four hours). A mote on the trunk sends 600 frames in
a round and hears twice that: ten average hours in one. A new root each round is not enough, since shortest paths all cross the middle.

## Options
A rough model (trees and expected flows only, 52 rounds, two to four layouts) sorted the ideas in seconds. It is not kept. mJ a mote-hour:

| in the model | mean | busiest 1% |
| --- | --- | --- |
| a random root, shortest paths | 74.5 | 207 |
| always a root near the middle | 65.2 | 279 |
| avoid motes with many neighbours | 69.2 | 220 |
| price a relay by its own load | 75.8 | 124 |
| **price it by its whole neighbourhood's load** | 70.7 | 101 |
| the same, and start where load is lowest | 74.6 | 103 |
| the same, two trees a round | 72.3 | 100, against 103 |
| the same, leaves move to existing relays afterwards | 68.7 | 96, against 98 |

Then in the simulator, 50 hours of the calm season each:

| | frames | mean | busiest 1% |
| --- | --- | --- | --- |
| `unpriced`: a new root and tree each round | 36.3 | 65.6 | 211.9 |
| prices that grow e-fold every 360 mJ | 41.2 | 69.2 | 103.8 |
| every 230 mJ | 41.6 | 69.9 | 100.0 |
| **and wait longer when few neighbours are left to win** | 41.2 | 70.0 | 98.3 |
| and let the tree grow 75% more slowly (not kept: longer rounds are hit by more faults) | 41.4 | 69.0 | 97.3 |
| `unpriced`, when a handful of motes give most readings | 35.4 | 62.9 | 216.2 |
| `guided`, on that traffic | 40.5 | 66.9 | 95.6 |

Prices halve the figure that matters and cost 6% on the mean and 15% in frames, because paths go the long way round. The last two attempts,
the slower tree and wider batches, each moved it by about 1 mJ, which is the noise, so the search stopped there.

## What is left
A map of a run shows the busiest 30 motes scattered, of all degrees, about 15 mJ above a broad plateau. That is one and a half turns on the
trunk in 50 hours: the grain of the method. So the figure falls as a run gets longer, and a short run overstates it. At a neck nothing can be
shared, and the figure is what the neck must carry.

## Wrong guesses
- That the root should be where the load is low. That is the rim, and a root there makes the trunk longer.
- That a relay's own load is what matters. Most of a mote's energy goes on hearing others.
- That a bounded discount would keep trees quick. Prices are paid in waiting, and a neck's load outgrows any bound
  ([rounds.md](rounds.md)).

## A second search, which found nothing
The model was built again with the wave's own timing, and then gave 98.2 and 70.1 where the simulator gives 98.5 and 70.1. Three layouts
each, busiest 1% after 8 and 52 rounds:

| in the model | 8 | 52 |
| --- | --- | --- |
| as it is | 138 | 98.2 |
| without the wait for few neighbours left | 146 | 105.2 |
| a steeper reward for motes at the tip of the wave, so that it grows in fingers | 140 | 97.2 |
| the same, with steeper prices | 133 | 96.9 |
| one or two express spines, handed from mote to mote | 137 to 145 | 98.2 to 99.4 |
| hops made cheaper or dearer against prices | 136 to 138 | 97.2 to 101.4 |

Keeping the root off the rim, or taking the cheapest of ten, moved a simpler model by 1% at most. Growing the tree again from its trunk
gained 5% there, but that is the same gain as the fingers, which the wait already has. The optimum is flat.
