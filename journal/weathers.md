# Cheap trials of the weather

**The problem.** The mote was late in 9 of 24 weathers at 3,000 motes, and a trial of one idea took hours of a core and several
commands. [One command](../docs/results.md#bad-weather) now plays them all. This page says how its small basin was chosen.

## The small basin
A reference basin of a few hundred motes has few readings too, so its relays have frames to spare. But about half of the lateness at
full size comes from relays that run out of frames. A relay passes on every batch, so its load follows k. The small basin therefore
keeps k = 800. Its quorum must then be chosen, since the default one is 920. At 210, a batch has the same 37 symbols as at full size.

Four were tried, with one seed each on the cc2420, on the mote of 0.2.0. A cell has the grades on which promise 7 was breached.

| | 3,000 motes, at 5b7ad6f | **300 motes, k = 800** | 200, k = 800 | 200, k = 800, five times as long as wide | 200, k = 640 |
| --- | --- | --- | --- | --- | --- |
| fair, blackout, reboots | | | | | |
| deaths | | | | harsh | |
| burst | harsh | harsh | harsh | | rough |
| fading | harsh | | | | |
| snow | harsh | | | | |
| squall | harsh | harsh | both | harsh | |
| landslide | harsh | | | harsh | |
| crew | harsh | harsh | harsh | harsh | |
| fog | harsh | harsh | both | harsh | harsh |
| flicker | both | both | both | both | both |
| verdicts as at full size, of 24 | | 21 | 19 | 20 | 17 |
| busiest 1% in fair weather, mJ | 132, 183 | 123, 162 | 142, 251 | 180, 259 | 120, 223 |

The first guess was that the basin must be long and narrow. That matched no better, and its busiest relays spent 40% more in fair weather.

## The mote's size
`python -m benchmarks.mote_size [COMMIT]` counts a constant for each assignment to a name in capitals whose value has a number in it.
An earlier count, whose rule was not kept, found 497 at 5b7ad6f. This one finds one more. *Bare numbers* are all others but 0, 1 and 2.

| | lines | constants | bare numbers |
| --- | --: | --: | --: |
| 5b7ad6f, without the rivals | 13,195 | 498 | 125 |
| 0.2.0 (8ac6b16) | 13,235 | 499 | 126 |
