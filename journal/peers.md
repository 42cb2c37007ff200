# Making the peers fair

A weak peer proves nothing, so each was tried at several settings on `calm.toml`'s basin and got its best. Frames and
mJ are for a mote-hour. [The results](#the-results) are at the end.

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

## The results
`make peers` plays each on `scenarios/calm.toml`, in about 90 minutes of one core. Each figure is the median of seeds 1 to 3, and is bold if any seed breaks a promise. The vault is that of commit `938f42e`.

![Frames, energy, flash and motes needed, for each peer and each of the vault's protocols](peers.png)

<!-- table: `make peers` rewrites from here -->

|  | frames: mean | busiest 1% | mJ: mean | busiest 1% | flash, KiB | motes needed: random | worst patch | adversary | lost to the landslide |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| Trickle flooding (MPL) | 315 (314 to 317) | 752 (752 to 767) | 440 (439 to 440) | 635 (631 to 637) | **2,550** | 1 | 1 | 1 | 0 |
| 40 routed copies | 53 (52 to 53) | 207 (206 to 211) | 73 (72 to 73) | 114 (111 to 117) | 35 | 779 (747 to 802) | 839 (824 to 916) | **2,960** | 0 |
| Erasure code, 5 (n/k) ln k copies | 88 | 326 (316 to 331) | 122 (121 to 122) | 179 (178 to 183) | 8 | 800 | 800 (800 to 801) | **2,875** | 0 |
| Erasure code, 40 copies | 54 | 214 (211 to 217) | 75 (74 to 75) | 117 (115 to 120) | 5 | 800 (800 to 802) | 905 (838 to 917) | **2,960** | 0 |
| Spatial gossip | 289 (286 to 291) | 1,065 (1,060 to 1,086) | 605 (602 to 609) | 983 (953 to 1,024) | 41 | 800 (800 to 801) | 801 | **820 (819 to 1,509)** | 0 |
| Spatial gossip, free coefficients | 57 (57 to 58) | 214 (207 to 214) | 81 (81 to 83) | 131 (127 to 139) | 41 | 800 (800 to 801) | 801 (800 to 801) | 821 (818 to 821) | 0 |
| Vault: gossip | 331 (329 to 337) | 729 (720 to 729) | 530 (529 to 535) | 763 (761 to 764) | 173 (173 to 174) | 25 | 26 (25 to 30) | 55 (53 to 56) | 0 |
| Vault: guided | 40 (40 to 41) | 121 (121 to 128) | 67 (66 to 67) | 104 (102 to 106) | 112 (112 to 113) | 44 | 712 (702 to 717) | 791 (786 to 796) | 0 |
| Cut-set floor | 3.2 |  |  |  |  |  |  |  |  |

|  | name | seeds | hours | readings spread | CPU seconds | favours |
| --- | --- | --- | --- | --- | --- | --- |
| Trickle flooding (MPL) | `flood` | 3 | 6 | 4,800 of 4,800 | 207 (199 to 239) | control messages from an oracle; no tags, seals, frame budget or flash budget |
| 40 routed copies | `copies` | 3 | 24 | 19,200 of 19,200 | 172 (165 to 172) | load-balanced Steiner trees and acknowledgements from an oracle; no tags, seals, frame budget or flash budget |
| Erasure code, 5 (n/k) ln k copies | `erasure` | 3 | 6 | 4,800 of 4,800 | 137 (132 to 137) | load-balanced Steiner trees and acknowledgements from an oracle; no tags, seals, frame budget or flash budget |
| Erasure code, 40 copies | `erasure-lean` | 3 | 6 | 4,800 of 4,800 | 109 (108 to 117) | load-balanced Steiner trees and acknowledgements from an oracle; no tags, seals, frame budget or flash budget |
| Spatial gossip | `spatial` | 3 | 6 | 4,800 of 4,800 | 188 (178 to 189) | positions, load-balanced routes and acknowledgements from an oracle; rounds tuned on seed 1; no tags, seals, frame budget or flash budget |
| Spatial gossip, free coefficients | `spatial-free` | 3 | 6 | 4,800 of 4,800 | 129 (127 to 139) | positions, load-balanced routes and acknowledgements from an oracle; rounds tuned on seed 1; coefficients take no airtime; no tags, seals, frame budget or flash budget |
| Vault: gossip | `gossip` | 3 | 5 | 4,000 of 4,000 | 237 (230 to 241) | none |
| Vault: guided | `guided` | 3 | 24 | 19,200 of 19,200 | 246 (246 to 260) | none |

<!-- to here -->

## Where each peer wins

**Flooding** wins on motes needed: any one mote has everything. It also sends less than the vault's `gossip`. But it
needs ten times the flash that a mote has, and several times the energy of `guided`.

**Forty routed copies** are the closest rival, and by far the simplest. They send more frames than `guided`, but shorter
ones, so their energy is only about a tenth more, on average and for the busiest motes, in a third of its flash. No
random quorum or patch that was tried missed a reading, though one patch came within four motes of it, and by arithmetic
about one quorum in seventy misses something of a full window. What they cannot give is "any": 2,959 motes have no copy
of a given reading. A drone must also reach some 800 motes for everything, where the vault needs a few dozen at random.
If that will do, and routes are to be had cheaply, copies are enough.

**The decentralized erasure code** wins on flash, by more than tenfold, since a mote keeps one sparse codeword an
hour. With the copies that its proof asks for, k or k + 1 motes decode from anywhere, which is the least possible for
one codeword each. With 40 it costs what plain copies cost. It fails against the adversary just as they do.

**Spatial gossip** is the only peer that stays within the flash and can withstand the adversary, and it does so in about
a third of the flash of `guided`. Its 16 rounds are barely enough: in one of its six trials the adversary found 1,508
motes that do not decode, which 18 rounds cured. Its cost is its coefficients: 800 of them make a codeword eight frames
long. With those free, as in a count of messages, it spends about a quarter more energy than `guided`. The vault's
small batches are what make coefficients nearly free on a real radio, and flash is what it pays for them.

**The landslide tells none of them apart.** Anything that sends its copies across the whole basin survives it.

No peer knows when a reading is safe, catches up after a reboot, or checks what it is sent. The vault's rows include
the cost of all that, and of finding its own routes.

## How the figures are made

- **Cost.** Readings come for the hours shown, then a quiet hour follows. Every frame counts, start-up too, and the sum
  is divided by the hours' worth of readings spread: for the vault, those that it sealed. As everywhere in the
  simulator, each neighbour that hears a frame pays for it, and frames never collide.
- **The busiest 1%** of the vault falls as a run gets longer, because its roots move, so a short run overstates it:
  over its first three hours it is [196 mJ](baseline.md), which is more than the copies' figure here.
  The peers' loads settle within a few hours.
- **Flash** is the average mote's, scaled to 48 hours: bare records for a peer, all that its log wrote for the vault.
- **Motes needed** is the most that it took to decode every reading of the run, over 8 random orders, and over 36
  corners, patches and strips. A longer run has more chances of a bad case. The **adversary** has read every mote, and
  takes either all with no trace of one reading or what the greedy search of `frostline check` finds. It gives a lower
  bound, and the check itself searches deeper.
- **The landslide** takes a contiguous 25% and then 15% more at random, with no time to repair. The figure is the worst
  of 8 places, from really decoding what is left and comparing payloads.
- **The cut-set floor** is what any protocol must send so that any quorum decodes, in frames of one reading each
  (`floor.py` has the argument). Frames packed to the last byte would take 0.55 of that. It is loose, and nothing here
  comes near it.

A seed draws the layout, the readings and the losses, and every entrant gets the same three. Links are even, and there
are no faults while readings spread. The CPU seconds were taken on a busy machine.
