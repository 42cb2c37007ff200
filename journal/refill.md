# Repair without a claim to be complete

docs/repair.md of 0.3.0 says what stands.

## The problem, and how we knew
When a root died in mid-round, 400 motes sent 3,133 to 4,102 summary requests to copy fewer than 220 codewords. One seed in eight was over the limit of `tests/mote/test_refill.py`.
Two earlier mends changed which peer was asked ([time-and-standing.md](time-and-standing.md)), and failed.

The motes' own counters showed the cause. Hours after the death, 280 to 377 of 399 motes still counted as incomplete, though each held every sealed batch. A mote became complete only by reading a complete
peer's summary. That is an induction, and when all suspect a gap at once it has no base. So each mote passed over two peers, read the whole window twice, and read it again whenever a neighbour became complete.
The claim was not sound either: a mote that does not know what it has missed calls itself complete, and whoever believes it stops looking.

## Options
| option | verdict |
| --- | --- |
| a peer calls itself incomplete only while it is repairing | the inside of a wiped region would rest, and then pass for complete. Not built |
| a count of codewords in each Hello, as Trickle has a version | two motes can hold equally many and different ones, and rounds in progress make the count differ. Not built |
| read the whole summary of each of several peers | sound, but three times the pages for every reboot. Not built |
| **that, newest first, and stop where a digest says that the rest is the same** | one request for each peer that agrees, and nobody claims anything |

The mote now ends a repair holding all that three peers hold, which it can check for itself. Two of six states went, and with them the count of idle sweeps, the skipping of peers and the duty to announce completeness.

## Measured
| summary requests | before | after |
| --- | --- | --- |
| a root dies among 400 motes, seeds 1 to 8 | 3,177, 3,922, 3,211, 3,192, 3,133, 4,102, 3,695, 3,985 | 1,518, 584, 1,435, 1,490, 1,488, 1,414, 1,455, 1,425 |
| torture seeds 25 to 27 | 25,819, 4,609, 22,133 | 5,534, 3,835, 16,584 |
| aimed seeds 1 to 9 together | 14,829 | 6,423 |

In seed 2 only 154 motes began a repair, against some 390 in the others, so its figure flatters the change. Aimed seed 5 got worse, from 30 requests to 126: each neighbour of a mote that has gained now asks it once, which a complete mote did not.

A corner of 70 motes in 200 was wiped at hour 6. Three hours later:

| | motes still unfilled, before and after | requests, before and after |
| --- | --- | --- |
| seed 1 | 10, 0 | 2,406, 1,000 |
| seed 2 | 0, 0 | 3,680, 1,101 |
| seed 1 in three stripes | 8, 2 | 5,144, 3,030 |

Seeds 1 to 30 of the torture passed, with the seed 26 that the earlier mend failed, and so did seeds 1 to 36 of the aimed torture.

## A stale root hid a missed round
Seed 32 of `frostline torture --ground shadowed --settings` left a mote without four batches for good. It had been cut off through one round, and the next root had been rolled back.
So the assignment named an old round, which the mote held, and it saw no reason to repair. A round that proved no continuity was a reason only for motes that agreed with its root.

| option | verdict |
| --- | --- |
| a mote that disagrees repairs too, if its last round could not seal | passes that seed, but not a mote that misses a round without holding one of its own |
| **every mote repairs after the first round that proves no continuity** | one state fewer. A stale root now costs each mote one comparison with three peers |

With 5% of 300 motes crashing every hour for 16 hours, seeds 1 to 3 sent 7,322, 7,572 and 7,822 summary requests before, and 8,379, 7,572 and 11,375 after.
The busiest 1% went from 57.3, 57.9 and 61.8 mJ an hour to 58.6, 57.9 and 64.6.

## What is left
- We did not find out why two motes stayed unfilled with stripes. A mote with none of its stripe within two hops could not refill, which is [mended in part](bugs/m48-refills-from-afar.md).
- If all three peers lack a batch and never gain it, the mote does not ask a fourth.
- Neighbours that hold different parts of an old, undecided round have different digests, and list their summaries back to that round.
