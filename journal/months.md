# Playing the months

The store was built to keep 720 hours in 256 KB, but it had been tried for a month only at 300 motes, with even traffic, in which no mote gives many readings.
`python -m benchmarks.months FOLDER` plays harder ones. Payloads are random. A few motes give a third of the readings, 27 an hour each, and the other sources one an hour for as long
as they live. Another mote takes a dead source's place, so k are offered in every hour. The drone comes at hours 1, 720 and 760. The ground is a square with ten neighbours and 10% loss.

## What they found
| fault | how it showed | mend |
| --- | --- | --- |
| A source had room for only 304 pending readings, with half of its flash empty | After the landslide, sources of a reading an hour were refused 10,508 times. The yield was 62%, where plain loggers gave 77%. With a fifth dead on day 1 it was 50% | a longer period and a truer count of its pages leave room for 504, and for 618 at full size |
| A source that was full of a backlog never logged again | In the 36 hours after the roll call, 74% of hourly offers were still refused, against promise 7 | it no longer counts its own readings against the room to spare |
| At 3,000 motes, one failed page began an overload that did not end | Of 19, 28 and 30 pages in three spans of eight hours, 16, 18 and 12 sealed, and the frames doubled | relays had reckoned with one train for all their large children, which the ideal radio did not share. Reckoning truly took the first 13 pages from 6 sealed to 13. That radio now shares fragments too |

The third did not show in a few hours at 150 or 700 motes, and so has a test at full size.

## Whole months, at 300 motes and k = 80
In each, a random quorum and a corner's gave back every sealed reading. The yield is of the readings offered by hour 720. Plain loggers are taken to have room for all, and to lose
all that a dead mote had. One mote gives a third of the readings here, so their figure turns on when that one dies. The code changed between runs, and the machine was overloaded.

| | a fifth die, evenly | the same on the board | they die on day 1 | landslide |
| --- | --: | --: | --: | --: |
| commit | 45d1ef86, with a window of 716 hours | f03ac1ce | f5942fda | 25524fe3 |
| sealed within 90 minutes | 100% | 100% | 32.0% | 35.6% |
| refused | 0 | 0 | 13,922 | 12,223 |
| of those, by sources of a reading an hour | 0 | 0 | 685 | 68, all on an island and after hour 726 |
| bytes stored an hour by a mote that is no source | 270 | 252 | 251 | 187 |
| yield | 99.98% | 99.99% | 75.8% | 78.3% |
| that of plain loggers | 61.9% | 61.9% | 98.7% | 77.0% |
| `frostline check` | clean | clean | clean | clean |
| minutes to play, in 0.4 GB or less | 22 | 30 | 16 | 14 |

After the landslide, all 972 pending readings came home whose sources died while joined to the rest. Twelve motes with a window of a week and no flight for half a year brought home all 8,760 readings
that were offered before the flight.

**A busy source is what costs the yield.** Once nothing seals, its flash is full of pending readings within a day, and it refuses the rest of the month. So the mesh can bring home less than plain loggers with unlimited room.

## At 3,000 motes and k = 800, cut short
No whole month was played at this size. These runs keep the window of 720 hours, and bring the flight and the deaths forward (`--hours`). Both quorums of 920 gave back every sealed reading in each.

| | a fifth die, evenly | landslide at hour 44 |
| --- | --: | --: |
| the flight's hour, and the last | 200, 240 | 150, 190 |
| code | just after the third mend, before fragments were shared | f03ac1ce |
| sealed within 90 minutes | 99.67% | 37.1% |
| refused, and by sources of a reading an hour | 0, 0 | 29,570, 0 |
| bytes stored an hour | 269 | 216 |
| yield, and that of plain loggers | 99.98%, 88.9% | 81.6%, 86.1% |
| `frostline check` | stopped before its end | **promise 7 is breached** |
| minutes to play, and GB | 79, 1.2 | 46, 1.0 |

The true month, on f5942fda, was stopped after 118 hours. All 270 pages had sealed, and nothing was refused.

**After the landslide's roll call the survivors sealed only 600 readings an hour,** until [the trunk was spared](sparing-the-trunk.md). Every page seals, but 148 of 150 are cut short for want of relays' frames, and have 3.5 batches.
So the backlog does not drain in 40 hours, and 87% of the readings that promise 7 covers are in time. Three motes send over 900 frames in most hours, which suggests a narrow place, though the checker names no neck.
On f5942fda, `landslide --hours 42` sealed 606 an hour in the 30 hours after its roll call.

## Before the release
The true month was begun on 6f9c7223. It took 18 s an hour beside the other checks, which is nearly four hours, so it was begun again with the flight at hour 336.
Huge pages for its whole heap gained nothing (18 s an hour before, and 18 after), and the dearest function had 7% of the samples.

| | 3,000 motes, a fifth die | 300, a fifth die | 300, landslide on day 10 | 12 motes, half a year |
| --- | --: | --: | --: | --: |
| commit | 6f9c7223 | 3a03e2a1 | 3a03e2a1 | 3a03e2a1 |
| the flight's hour, and the last | 336, 376 | 720, 760 | 720, 760 | 4,380, 4,381 |
| sealed within 90 minutes | 99.70% | 100% | 35.6% | 100% |
| sealed readings, all of which both quorums gave back | 267,826 | 57,570 | 18,721 | 334 |
| refused, and by sources of a reading an hour | 0 | 0 | 12,171, **34** | 0 |
| bytes stored an hour | 268 | 252 | 187 | |
| yield, and that of plain loggers | 99.98%, 87.2% | 99.99%, 61.9% | 78.4%, 77.0% | 100%, 100% |
| `frostline check` | clean | clean | clean | clean |
| minutes to play | 123 | 17 | 14 | 3 |

At 3,000 motes, the 886 readings that missed 90 minutes never sealed. Nearly all are of seven sources that sealed nothing from some hour on, most likely because deaths had cut them off.

## Bytes stored, with lean shares
The target is 250 bytes an hour at k = 800, where the run above stored 268. `evenly --hours 160 --seed 701` was played on d0c61e0b with 3,000 motes, and 99.97% sealed within 90 minutes. Its check was stopped before its end.

| how it is counted | bytes an hour |
| --- | --: |
| as before: the growth of the flash in use, from the first hour to the last | **258** |
| a line fitted to the same hours | 242 |
| the entries that a mote gave the drone, with their framing, but without the blocks' headers and unused ends | 227 |

The flash in use grows by blocks of 4 KB, so over 160 hours the first figure is good only to 26 bytes. It misses the target, and the others suggest that a longer run would meet it.
