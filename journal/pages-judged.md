# The round of pages, on basins that it had not seen

All runs are of 0099651c, at 3,000 motes on the board. That is before the mend of [a second seal](bugs/second-seal-hid-a-pending-reading.md), which can have left single readings unsealed, and before a few small changes to the timetable.
[Each weather's figures](#each-weather) are below, and [the results](../docs/results.md) have the release's.

| | target | measured | |
| --- | --: | --: | --- |
| rough weathers that keep promise 7 | 12 | 12 | seed 101, cut to 8 hours, so no backlog was judged |
| harsh weathers | 12 | **2** | seed 101, 14 hours. Even fair weather was late, at 98.7% |
| minutes for 99%, fair and rough | 45 | **41, 50, 49** | seeds 101 to 103, 50 hours |
| the same, with the owner or a relay killed hourly | 90 | 66, 46 | 8 hours |
| most frames in an hour: rough, harsh | 750, 1,000 | **1,405, 1,402** | |
| in time at k = 3,200 | 99% | **72%** | 2,182 seal in an hour |
| busiest 1%, radio and processor | 130 | **154, 157, 149** | 146 motes' bytecodes were counted, and the others estimated |
| their radio | 90 | **132, 136, 127** | |
| the mean mote's radio | 55 | **84, 85, 82** | |
| their radio on harsh ground: fair, worst | 150, 300 | **192, 331** | |

Release 0.3.0 played seed 101 for 50 hours too. Its busiest 1% spent 120 mJ on the radio, its mean mote 83, and 99% sealed in 63 minutes. **So all that was gained in fair weather's energy is the processor's, and the radio is a tenth worse.**

**Tuning flattered harsh ground.** On the basins that it was tuned on, fading, snow and a squall were 99.7% or more in time, in runs of three or four hours. Here they are 92.5%, 93.5% and 98.4%. Some relay sent 1,366 frames or more in every run. The causes were [traced later](sparing-the-trunk.md).
Release 0.3.0 kept 5 of 12 on another harsh basin. On this one it played five weathers for 8 hours, and had fewer in time than an earlier round of pages [in each](choosing-the-round.md#3000-motes). Its runs were not checked, so the two counts cannot be compared.

Not played: other seeds of the weathers, twice the capacity, k = 1,600 on harsh ground, the glaciers, and a neck or heavy loss at full size.

Torture seed 903011, a strip with a neck, passed for a while and is late again (88.6%), so it is an expected failure as under the old round. Three of its turns were closed as `too_few_motes` with 75 or 76 present, where 71 would do. That is not traced.

## Each weather
These are of 0099651c and seed 101. A cell has the percentages of all offered readings that sealed within 90 minutes and that came home, and the busiest 1%'s radio in mJ an hour. Bold is a breach of promise 7.

| weather | what happens | rough | harsh |
| --- | --- | --- | --- |
| fair | nothing | 100, 98.8, 174 | **98.7**, 99.2, 192 |
| blackout | every mote is down for half an hour | 92.0, 92.8, 207 | 94.0, 95.8, 214 |
| deaths | a tenth of the motes die within three hours | 99.0, 98.1, 215 | **90.7**, 98.8, 267 |
| reboots | a tenth reboot every six minutes, for two hours | 72.1, 98.5, 270 | **81.9**, 99.1, 287 |
| burst | one hour has four times the usual readings | 82.4, 99.1, 220 | **78.3**, 99.4, 246 |
| fading | each link is dead 10% of the time, ten minutes at a time, for three hours | 100, 98.8, 217 | **92.5**, 99.2, 260 |
| snow | each link is dead 15% of the time, four hours at a time | 99.9, 98.8, 214 | **93.5**, 99.2, 278 |
| squall | a third of the site loses 30% of its frames, for four hours | 99.4, 98.8, 189 | **98.4**, 99.2, 223 |
| landslide | 40% are destroyed, and a roll call follows after three hours | 58.4, 97.5, 246 | **77.6**, 98.2, 301 |
| crew | the motes are switched on over two hours | 77.7, 85.4, 432 | 87.0, 91.6, 331 |
| fog | 60% of all frames are lost, for three hours | 65.5, 98.8, 272 | **77.8**, 99.2, 262 |
| flicker | each link is dead 30% of the time, a minute at a time, for three hours | 99.1, 98.8, 281 | **79.9**, 99.2, 278 |
