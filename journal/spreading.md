# How a batch is spread

## The problem
The baseline ([baseline.md](baseline.md)) gossips until every mote has full rank. A breakdown by kind of frame showed that codewords
were 89% of its energy. But a mote stores one codeword a batch, so all but one of the 24 that it takes in are for other motes' sake,
and most motes have nobody behind them.

## Options
3,000 motes, k = 800, the calm season's basin. Energy is mJ a mote-hour. The last three columns are motes needed.

| `--protocol` | hours | frames | mean | busiest 1% | random | worst shape | adversary |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `gossip`: everyone to full rank | 3 | 322 | 524 | 791 | 25 | 25 | 55 |
| `whole`: whole batches down a tree | 12 | 261 | 513 | 692 | 43 | 219 | 460 |
| **`guided`**: runs of an outer code, re-mixed at every hop and at storage | 50 | 41.9 | 69.4 | 98.6 | 44 | 724 | 820 |
| `unmixed`: as `guided`, but a mote stores its row as it is | 50 | 40.3 | 66.5 | 94.4 | 52 | 793 | 901 |
| `guided` on grey and one-way links | 50 | 41.3 | 74.4 | 105.4 | 44 | 747 | 822 |
| `unmixed` on the same | 50 | 40.4 | 71.7 | 100.3 | 53 | 797 | 915 |

`gossip` and `guided` are at 791ed3b, the others at bd5fdc5. `whole` ran into the frame budget, which left some motes unbacked.

**`unmixed` is 4% cheaper, and lost.** With nothing left to chance its shares can be larger. But its worst patch needs 793 motes,
where the aim is 750, and the drone needs a fifth more motes at random. Mixing in what was overheard is free rank.

## Why an outer code
The starting design had each relay re-mix what it heard, with the coefficients spelt out. That was not built, for two reasons found on
paper.

1. **No proof.** A small subtree that is fed one codeword holds one vector, however it re-mixes. So chance is paid a *cluster* at a
   time: among 131 random vectors some hyperplane may hold 55, not 36. A rigorous margin would have cost half as much flow again, and a
   smaller one would only have been as good as the search that tested it. With MDS rows the clusters are exact, and chance is paid a mote
   at a time ([seal.md](../docs/seal.md)).
2. **Bytes.** A mix of a run of rows is named in 3 bytes, not 37. Symbols then fill the frame, and hold 1.4 readings each.

Relays still solve and send fresh random mixes, which is what lets a listener say "three more" and lets one burst serve all.

The price: the outer code has only 256 rows. With more than about 420 of 3,000 motes silent, shares get too small, and the round falls
back to `whole`. Six hours with 600 silent kept sealing at 131 codewords a mote-hour, five times the usual. A survey of more than about
5,600 motes at k = 800 was always in that state, until it got a larger field ([scale.md](scale.md)).

## Smaller steps
Each is a 50-hour run of the calm season; runs of the same code differ by about 1 mJ.

| change | mean | busiest 1% |
| --- | --- | --- |
| batches of 32 symbols, shares of 26 | 71.1 | 105.6 |
| 37 symbols, shares of 23: the width that wastes least on whole shares | 69.5 | 104.4 |
| and send nothing to a neighbour that overheard enough first | 69.2 | 103.8 |
| and the prices of [sharing-the-load.md](sharing-the-load.md) | 70.0 | 98.3 |
| with 44 symbols instead (not kept: no gain, and too much RAM) | 68.4 | 99.2 |
| 37 again, and bytes that all readings share written once | 69.4 | 98.6 |

The last saves 3% of a batch's bytes on random payloads, which is lost in the noise here. It was kept for payloads with fixed fields.

## Where the frames go, and why not 15
| | frames a mote-hour | mJ |
| --- | --- | --- |
| codewords | 26.1 | 56.7 |
| readings on their way to a batch | 2.7 | 5.7 |
| asking for and confirming codewords | 4.3 | 1.9 |
| growing the tree | 4.3 | 2.3 |
| census, plan, pledge, verdict and the rest | 4.4 | 2.8 |

The aim of 15 frames is out of this design's reach. Any 920 motes need a whole batch's rank, so on a tree the 3,000 need 3.5 batches'
worth, and each row travels some 20 hops to its patch. With an oracle's help, a model found 3% in growing the tree again from its trunk,
and nothing in a spine. Doing much better needs flows that serve several cuts at once, as in a lattice of crossing waves. On paper that
saves a quarter, and no count was found that could certify it.
