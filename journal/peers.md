# Making the peers fair

A weak peer proves nothing, so each was tried at several settings on `calm.toml`'s basin and got its best. Frames and
mJ are for a mote-hour. docs/peers.md has the result.

## Flooding needs its repair

One hour, with MPL's proactive mode alone, and then with its control messages given for nothing:

| redundancy, intervals | frames | mJ | worst patch | lost to the landslide, of 800 |
| --- | --- | --- | --- | --- |
| 1, 1 | 280 | 395 | 2,989 | 9 |
| 2, 1 | 408 | 574 | 2,967 | 2 |
| 1, 2 | 434 | 598 | 2,798 | 1 |
| 1, 3 | 597 | 815 | 2,835 | 1 |
| **1, 1, and again while a neighbour lacks it** | 315 | 440 | 1 | 0 |

Without repair, some floods die within a few motes of their source, whatever the setting. Only the last was kept.

## Routes must spare the busiest motes

The first oracle built Steiner trees by hops, with ties at random. The vault then seemed to beat 40 copies clearly on
the busiest 1%, 118 mJ to 152. But the vault prices its relays by load, so the oracle was made to do so too:

| price of a listener | frames | mJ | busiest 1%, mJ |
| --- | --- | --- | --- |
| none, hops only (24 hours) | 48.9 | 76.6 | 152 |
| its load (6 hours) | 51.8 | 71.5 | 120 |
| **its load squared** | 53.8 | 74.7 | 115 |
| its load to the fourth | 57.7 | 80.6 | 116 |

That lead was the routing's, not the code's: over 24 hours the copies came to 111 mJ, and the vault then stood at 117.

## Rounds of spatial gossip

With free coefficients and routes by hops. The rounds are the fewest tried at which no quorum of 920 was found to fail.

| rounds | hours | frames | worst patch | adversary |
| --- | --- | --- | --- | --- |
| 10 | 1 | 32 | 1,301 | 2,762 |
| 12 | 1 | 39 | 1,099 | 2,306 |
| 14 | 3 | 47 | 851 | 1,046 |
| **16** | 3 | 54 | 800 | 817 |
| 20 | 1 | 69 | 801 | 815 |
| 40 | 1 | 143 | 800 | 816 |

That was on seed 1. On seed 3, with its coefficients paid for, 16 rounds failed: the adversary's figure was 1,509. With 18 it
was 821, for 355 frames and 740 mJ. The table keeps 16, the cheaper, and shows the failure.

Only the abstract and the openings of Albano and Gao's paper and slides were to hand, so the details are not checked
against it: push only, r counted as 1 + distance / mean spacing, and relays that forward without mixing.

## Not built

A decentralized LT code. Also flooding in which each mote keeps only a random mix of what it hears: that would have
flooding's radio cost and spatial gossip's flash.
