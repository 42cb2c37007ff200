# A plan's speed must allow for a visit's waits

**The problem.** The plan gave each visit 3 s, which is its time on the air. But after each lost request or last frame the drone waits 0.1 s. At the plan's speed it fell behind, and living motes were left `silent`, which a roll call writes off.

**Measured** by `python -m benchmarks.planned_flight RUN --range-m 105`. It flies the plan's own roll call with the drone's own code, over a radio that loses a tenth of all frames.
The run is `calm.toml`: 3,000 motes that hold 50 hours at k = 800, and an empty archive. One seed.

| a visit is given | m/s | minutes | living motes missed |
| --: | --: | --: | --: |
| 3 s | 3.6 | 249 | 107 |
| 13 s | 0.8 | 1,119 | 0 |
| **14 s** | 0.7 | 1,279 | 0 |

| visits | 1 to 100 | to 200 | to 300 | to 400 | later |
| --- | --: | --: | --: | --: | --: |
| mean, s | 12.7 | 9.4 | 6.0 | 1.4 | 0.1 |

The slowest twenty in a row took 13.5 s each, so the plan now gives 14.

**Smaller surveys.** The time was scaled by the bytes that a mote holds. That gave 1.8 s where visits took 2.5, for 64 motes and a window of 24 hours, since each round costs a request however little is in it.
A fifth of the time now goes by the window's hours. For 120 motes at k = 40 and 48 hours, visits took 4.4 s and are given over 7.

## What it costs
Flights over dense sites are up to 5 times as long. At first the way out and home slowed down with them, and the long tongue's far end was out of reach on 25 minutes.
So with an endurance, those legs are flown at full speed but for one range, and motes that are passed only then do not count as reached.

## With thin shares
A mote now holds a twelfth of that, and the drone no longer sits out each lost frame. But a window may be a month. So a visit is given 0.5 s, and 1 s for each 12,000 bytes of a window's shares and of the usual mote's own readings.

| run, one seed each | given, s | first visit, s | next ones that gave shares, s | living motes missed |
| --- | --: | --: | --: | --: |
| 64 motes, k = 40, 24 hours | 1.1 | 1.25 | 0.3 to 0.6 | 0 |
| 12 motes, k = 72 of 25 bytes, 202 hours | 46 | 25 | 20 | 0 |

The first mote also gives every page's head. A month at k = 800 is given 15 s, where [a flight that hovers](thin-flight.md) spends about 6 s on a mote's shares, with no back-off. That month was not flown along a plan's route.

## Stops to hover
Twelve boreholes that log every ten minutes for a month are given about 6 minutes each. The plan never went below 0.1 m/s, and said nothing if the visits needed less, so its route could be too quick. ArduCopter's source has had least speeds from 0.01 to 1 m/s, often 0.2.

| 12 boreholes 100 m apart, a range of 300 m | as one sortie | on a battery of 25 min |
| --- | --- | --- |
| crawl at 0.1 m/s | 72 min | refused, since the shortest sortie took 34 |
| **fly at full speed, and hover at stops** | 41 min | 25 and 17 min |

Finer speeds would have mended the arithmetic, but not the autopilot or the sorties. So a flight now hovers if a pass would be slower than 0.2 m/s, or fits no battery.
A stop allows for every mote in reach, but for only a quorum's shares, since those decode. The archive keeps shares, so a stop can span sorties. These times are estimates. The drone's code was flown along such stops only over the test's small mesh, as one sortie, and missed no mote.

A plan that knows no endurance still passes, since a drone may be of any size. It now says so below its verdict if the usual flight takes over 45 minutes.

The stops have since [become much shorter](waits.md#the-flight-that-a-plan-asks-for).

## Not done
- **Slow down only for the first visits.** All of a flight's long visits take about 50 minutes. But they begin where the living motes do, and a landslide may have taken the route's first quarter. By estimate, a roll call that is slow over its first 40% would take half as long.
- **Hover until the visits end.** That is the real cure, and needs the drone's program to command the autopilot.
- **Wait less.** Three quarters of a long visit is waiting, so a drone that asked several motes at once could win most of it back.
- Radios that sleep were not flown in this benchmark. Their calls are added to the same time.
