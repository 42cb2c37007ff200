# S72: a surge seals late where one mote joins two halves of a site

## How it showed
Seed 1724 of `benchmarks.paces` is a site of 25 motes in two groups of twelve, and every usable path between them goes through mote 2. Both events broke promise 7 there, at 3d242448 and at 0848abbe.

| case, at 0848abbe | the surge's readings that sealed within 15 minutes | oldest row that the burial lost |
| --- | --: | --: |
| `event-leader:25` | 90% | 1.8 minutes |
| `event-urgent-leader:25` | 69%, and 31% of the urgent ones within 5 | **193 minutes** |

No sealed reading was lost. The rows that were lost were still pending on the buried motes.

It was the only one of 50 sites in which one mote cuts off more than three others. But on seed 1730, where none does, a relay reached 1,202 frames, and only 83% of the urgent surge sealed within 5 minutes. The slowest took 13. That site was not traced further.

## The cause
Urgent readings set the shortest period, which is 21 rounds an hour. On other sites the rounds take different relays, and the busiest sends about 1,050 frames an hour. Here every round crosses the same mote.
The leader learns that a relay is short of frames only when it can afford under a sixth of a page. So the rounds kept their pace for 50 minutes, and the next one could carry nothing.
From then on, frames came back only as those of an hour before ceased to count. Fresh readings go first, so some of the older ones never got a place.

## Why it is open
The pace would have to follow the rate at which the busiest relay spends, and not only what it has left. That changes the round, and was found too late for this release.
It would not keep the five minutes, for which that mote lacks the frames. But without the marks this site sealed 90% within 15 minutes, so slower rounds should lose far less.

The test in `tests/known/test_sealing.py` builds such a site by hand.
