# The round of pages, on motes

`--protocol pages` runs [the round of pages](page-round.md) on the same store, source, refill, visit and drone as `guided`. It is 2,158 lines in `mote/pages/`, and its bytes are in `formats/waves.py` and `hops.py`.
It seals in about half the time. It also costs more energy, is worse while many motes reboot, and is near its frame budget at 3,000 motes. So it is off by default. Nothing has been tuned for energy.

## First figures
Each is one run on the board, on the rough or harsh basin of seed 1, which are also the basins that it was debugged on. *In time* is the share of all readings offered to surviving motes, until 90 minutes before the end, that sealed in 90 minutes.
That is stricter than promise 7. Energy is the radio's, without the first hour. Runs of 300 motes last 8 hours, with trouble from hour 3. Those of 3,000 last 3, or 4 under `guided`, so they are short and their energy is high.
`guided` is that of c4aa70d5, and the two were not run alternately. Each cell is **pages** / guided.

| | in time, % | minutes for 99% | most frames in an hour | mJ an hour: mean | busiest 1% |
| --- | --: | --: | --: | --: | --: |
| 3,000, rough | **100** / 99.5 | **30** / 87 | **1,204** / 1,351 | **116** / 93 | **273** / 221 |
| 3,000, harsh | **99.8** | **51** | **1,290** | **124** | **309** |
| 300, rough | **100** / 100 | **24** / 58 | **413** / 459 | **75** / 45 | **113** / 63 |
| fading | **100** / 100 | **25** / 59 | **486** / 626 | **124** / 104 | **185** / 181 |
| flicker | **100** / 100 | **41** / 70 | **943** / 1,229 | **175** / 162 | **245** / 209 |
| deaths | **100** / 100 | **25** / 58 | **413** / 426 | **90** / 63 | **144** / 92 |
| reboots | **80.3** / 99.6 | **177** / 81 | **1,254** / 629 | **136** / 62 | **214** / 90 |
| blackout, which takes no readings | **91.8** / 91.8 | | **413** / 551 | **79** / 45 | **125** / 85 |
| fog | **100** | **57** | **1,391** | **203** | **313** |
| a burst | **100** | **24** | **643** | **81** | **128** |
| a crew | **83.3** | | **848** | **197** | **309** |
| a landslide, three hours before its roll call | **51.2** | **240** | **907** | **93** | **153** |
| 300, harsh | **100** / 100 | **24** / 58 | **483** / 477 | **74** / 46 | **126** / 73 |
| fading | **100** / 99.8 | **32** / 72 | **597** / 902 | **127** / 102 | **199** / 148 |
| flicker | **99.8** / 99.2 | **70** / 87 | **880** / 1,236 | **174** / 178 | **275** / 263 |
| a squall | **100** / 100 | **25** / 59 | **483** / 477 | **84** / 48 | **160** / 81 |

The checker finds promise 7 kept in the four rows under 99%, since it excuses what those lack.

## What departs from the design
| design | built | why |
| --- | --- | --- |
| prompt and late votes | every vote is in order (rule 6) | the store and the verdicts then need no change. A mote that is late, and has not voted for either of the last two pages in this boot, cannot vote |
| claims, late turns and releases (25 to 27) | none. Only its own owner counts a page, which may then be marked as unsealed | not built yet. A backlog is stored twice, as under `guided`, and `store/spreading.py` says when a pending reading goes again. A late turn now needs a vote of its own on flash, since a page is called once |
| places by layout, and pieces by rows | the place is the id, and a piece is one mote's sums | provisioning has no layout. So any branch of 333 motes takes the whole page |
| the child pulls (13) | the parent pushes | it need keep only 700 ids of a child, since more take the whole page. That saves two messages |
| 16 kinds of message | 5, and one courier that fragments, repeats and goes round | `Join` is an empty report, a child reports every 90 s in place of `Check`, and a lower wave is answered with the higher in place of `Turn` |
| three parents (15) | one, with detours | the rough model was no better with three |
| heirs from the nearer half by layout (21) | from near the middle of the last tree | motes learn the ground only by listening |
| nothing over 512 bytes is allocated | messages and batches of up to 5 KB are | not done. Tests cap cargo, batches and pieces at 36 KB, but the other tables are not in the sum of promise 6. Every file compiles with `mpy-cross`, and only the sets and the order have run under MicroPython |

## What failed
- **Two halves never merged** on the ideal radio, after one had been wiped and had said all its Hellos behind a partition. A flood now always calls the last tree's peers, and strangers measure their link when they meet.
- **Fifteen daemons spent their budgets** on a clock 600 times as fast, where a fixed wait of 2 s is 3 ms. The wait now doubles at each answer that comes too late. With answers that take 20 s, the busiest of seven motes went from 584 frames an hour to under 200.
- **In flicker a turn took 21 to 28 minutes among 300 motes.** It took 9 to 12 after these changes, which were measured only together: stragglers hold up few marks, batches go on as they come, and detours begin after 6 s and find their helpers awake.
- **At 3,000 motes the same changes did little.** In flicker the owner still closes at its limit of 15 minutes, and the last votes are cast after 35. Half the motes get their offers 8 minutes after the close, and that wait is not traced. No run was long enough to judge promise 7 there.
- **An owner with several large children spent its budget in fair weather,** and lost its page. The peak fell from 1,480 to 1,204 once motes near the owner call only two neighbours at first, and a page is priced at a frame a reading.

## Tortures
These ran on the code of the time, and not all again on the last. Of aimed seeds 1 to 38 and 40 to 46, and plain seeds 1 to 12, with upkeep, clocks, wear and the board among them, these failed:

| seed | |
| --- | --- |
| aimed 7 | the two halves above. It passes now |
| plain 2, 9, 11, 12 | no refill after damage, or a radio left off by a boot. They passed once the mote was mended outside this round |
| plain 3 | promise 1, for a seal and a visit that the record gives the same instant. It is taken for rounding, and has not recurred |
| aimed 45, with wear | the monitor saw a share given up by a mote whose writes were failing, as it has under `guided` |
| aimed 43, with wear | **open:** 97.7% in time. Rosters were in doubt for an hour, and sources send again only in the turn after one that could seal |

## What to try next
1. **Reboots.** With a tenth of the motes restarting every six minutes, four pages lacked votes, and 108 turns were begun in three hours. A restarted relay loses its branch, and a restarted mote cannot vote in a repeat. Close the readings again under a new name, and keep the turn in the hint.
2. **Drop the pull to the middle.** On harsh ground at 3,000 motes, relays' budgets cut six of nine pages short, so a longer run would be late. With heirs from anywhere they cut none, and 99% sealed in 36 minutes. Four times the toll cut five. Each is one run.
3. **One train for a fork's children,** which `csl` can already send. Forks are the peak.
4. **Energy.** Sampling was half of the mean at 3,000 motes. Let leaves sleep until their offer, take the link's acknowledgement for a short message's answer, and lengthen the period of a small survey.
5. Places by layout, late turns, k = 3,200, necks and 30,000 motes. None has been run.
