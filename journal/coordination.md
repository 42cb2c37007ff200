# The round's coordination, measured at full size

## The question for many machines
Seven changes of the round were each judged on a few runs, most of them small, and two whole runs of one design differ by more than most changes gain. Together, do they keep promise 7 at 3,000 motes in every weather, on basins that nothing was tuned on, and at what cost in energy? And where does the highest rate now lie?

That takes about 120 runs of 3,000 motes, half of them of release 0.6.0, at 15 to 70 minutes of a core each. One machine of 32 cores, shared with the tests, has managed only three at a time. So the runs go to the fewest machines that give each a core, and those are given back as soon as the results are fetched.

## The answer
The new round is commit 2ff2167e, and release 0.6.0 is a5c088d5. Nothing was tuned on basins 3201 to 3203. The runs took 14 machines of eight cores for about half an hour. Every run of the new round was decoded and checked, and those of 0.6.0 were checked but not decoded.

    python -m benchmarks.weathers play --only weathers,partition --seeds 3201..3202

| | 0.6.0 | now | target |
| --- | --: | --: | --: |
| weathers that keep promise 7 | 48 of 48 | 48 of 48 | 48 |
| pages of eight batches or more that fail for too few votes, on harsh ground | 11 of 189 (5.8%) | 2 of 73 (2.7%) | under 1% |
| all pages that do | 14 of 842 (1.7%) | 6 of 806 (0.7%) | |
| in time over two days of one-way links, loss and deaf hubs (`lopsided`, harsh basin 3201, neither run decoded) | 80.9% | 99.1% | 99% |
| hours for a partition's backlog: two rough basins, two harsh | 3.2, 3.7; 3.9, 4.9 | 0.9, 0.9; 1.4, 1.4 | 1.5 |
| seconds until 90% have voted ([the table](where-the-time-goes.md#the-same-after-it)) | 446 | 211 | 200 |
| readings of 64 bytes an hour, 99% in time | 3,700 for 13.5 hours | 4,700 for 7.5 hours | 6,000 |
| the busiest 1%'s radio, mean of all weathers, mJ an hour: rough, harsh | 171, 221 | 167, 200 | no more |

**The first row shows nothing,** since 0.6.0 keeps promise 7 on these two basins too. It was late on basin 2601, which the changes were tuned on. The pages of each change have those runs.
**The second row is missed.** Fewer pages are full now, since fewer fail and leave a backlog, and two failures are too few to give a rate.

Each cell below is the median of the two basins, for 0.6.0 and then the new round. The energy is the busiest 1%'s radio in mJ an hour, with the start-up. The partition's figures for 0.6.0 are of basin 3202 alone.

| weather | rough: minutes for 99% | energy | harsh: minutes for 99% | energy |
| --- | --: | --: | --: | --: |
| fair | 40 → 34 | 110 → 111 | 54 → 40 | 163 → 136 |
| blackout | 80 → 78 | 136 → 137 | 93 → 80 | 190 → 169 |
| deaths | 51 → 40 | 171 → 170 | 139 → 71 | 219 → 198 |
| reboots | 334 → 204 | 200 → 188 | 321 → 253 | 241 → 226 |
| burst | 213 → 36 | 152 → 131 | 186 → 51 | 194 → 168 |
| fading | 46 → 44 | 140 → 146 | 60 → 51 | 202 → 180 |
| snow | 46 → 37 | 160 → 170 | 81 → 48 | 238 → 201 |
| squall | 54 → 38 | 125 → 113 | 72 → 50 | 180 → 147 |
| landslide | 214 → 220 | 198 → 198 | 223 → 221 | 231 → 216 |
| crew | 223 → 162 | 300 → 292 | 241 → 213 | 337 → 331 |
| fog | 342 → 246 | 186 → 177 | 343 → 261 | 230 → 216 |
| flicker | 56 → 46 | 169 → 170 | 90 → 58 | 224 → 208 |
| partition | 282 → 178 | 160 → 137 | 374 → 210 | 197 → 172 |

On rough ground, `snow` and `fading` cost 4% to 6% more than before. That was not traced.

## By turns on an idle machine
Release 0.6.0 and commit f9f385c6 were each run three times, by turns, with uneven traffic and new basins each time (`benchmarks.turn_times --hours 4` on 3210, 3213 and 3216, and `benchmarks.main_job 3000:800:64:5` on 3210 to 3218). Every sealed reading of the 18 runs of the main job decoded exactly.

| | 0.6.0 | now |
| --- | --: | --: |
| seconds until 90% have voted | 394, 421, 388 | 210, 236, 249 |
| minutes to seal the slowest 1% | 37, 38, 38 | **49**, 33, 34 |
| the busiest 1%'s radio in hours 2 to 5, mJ an hour: mean of nine basins | 140.1 | **143.4** |
| the mean mote's | 53.7 | 53.0 |

So basin 3201's 211 s was on the lucky side. The busiest motes spent more on seven of the nine basins. Three hours are too few for the relays to take turns, so that is not the figure of the target, which needs a day or more and has not been measured on this code. [An earlier version](the-long-tail.md) spent 92 mJ against 97 over 25 hours. The 49 minutes were not traced.

## The changes, and what each gains by itself
Each page has its own runs, on other basins, with the designs that lost.

| change | page |
| --- | --- |
| A round that reaches few never displaces one that reaches many | [who leads](who-leads.md) |
| A message is sent only when its receiver has room for all of it | [no frame in vain](no-frame-in-vain.md) |
| Motes get the page round a spent relay or a broken link | [finishing a page](finishing-a-page.md) |
| Rounds follow each other while a backlog waits | [draining a backlog](draining-a-backlog.md) |
| A quiet round waits out no long pause, and samples where most motes wait | [the long tail](the-long-tail.md) |
| Rounds allow for a haze, and always-on radios send parities | [lossy links](lossy-links.md) |
| Relays plan with more of their frames | [the ledger of frames](ledger-of-frames.md) |

**The aim of fewer rules was missed.** `mote/pages` had 307 constants and has about 350, and the mote's code grew from 266 KB to 288.

The fixes after that commit act in rare cases, and the runs above were not repeated with them.
