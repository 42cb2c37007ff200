# Changed settings and the fuller round, checked from outside

Flights now hand out a higher rate and a longer window, the round fills its pages, and a landslide has deadlines of its own. This check was made by someone who wrote none of that.
It adds [their promises](../checks/promises.md) to the list (O31, O32, C49, C50, H8, U6 and G13), records what the clients of real daemons send and get back under faults, and judges that record.
It also traces what [the last check](recorded-landslides.md) left open, and plays the scripts of earlier bugs again.

**No reading that a promise covers was lost, no value was wrong, and no hour was falsely `complete`.**

## What was played
The machine had 32 cores and a load of 20 to 60. Each history was played once. The last column refers to the list below the table.

| commit | motes, quorum, k | radio | what happened | readings | faults | breaches |
| --- | --- | --- | --- | --: | --: | --- |
| 34f8e37f | 24, 10, 40 | UDP | two partitions and a blackout | 1,918 | 37 | |
| 2a896fe4 | 8, 4, 24 | UDP | twins, copies and spare boards | 656 | 11 | |
| 2a896fe4 | 6, 3, 24 | co-processors | one mote under MicroPython | 344 | 4 | 1 |
| 2a896fe4 | 24, 10, 300 | UDP | 10 buried for 15 hours, a roll call | 8,429 | 15 | 2 |
| d8d2051e | 8, 4, 16 → 26 | UDP | the window goes from 12 hours to 50, with sorties and replaced motes | 1,760 | 31 | |
| 156f8311 | 100, 46, 600 → 900 | UDP | a grid of 10 by 10, and a window that goes from 12 hours to 16 | 17,412 | 31 | |
| 57795e3d | 24, 10, 300 | UDP | a partition of 16 hours, and a full source | 9,234 | 10 | 3, 4 |
| 57795e3d | 12, 5, 20 → 30 | UDP | the window goes from 12 hours to 45, while clocks jump | 2,649 | 38 | 5 |
| 57795e3d | 10, 5, 30 → 60 | co-processors | the window doubles, and the emulator is killed | 1,458 | 15 | 6 |
| f0807d9c | 16, 6, 400 | co-processors | 6 buried, a roll call, and urgent readings | 7,028 | 8 | |
| 3e06ddfe | 8, 4, 30 → 60 | co-processors | the window goes from 12 hours to 20 | 1,003 | 7 | |
| 3e06ddfe | 15, 10, 30 → 45 | UDP | a change, uploads that fill motes, damage and failing disks | 8,709 | 17 | 7 |
| 3e06ddfe | 24, 10, 200 | UDP | 10 buried, a roll call, two gateways, and outages on the office's side | 4,371 | 9 | |
| 3e06ddfe | 12, 6, 60 | UDP | a surge of eight times k, with urgent readings | 5,120 | 0 | |
| f1557818 | 8, 4, 16 → 26 | UDP | the window goes from 12 hours to 30, with sorties and a new key | 1,226 | 21 | 8 |

1. **A mote with only one clock was called silent between two readings with consecutive numbers.** It had been paused for an hour, which its uptime left out, so the archive put its boot an hour late. A daemon has a second clock, and the host for MicroPython has none. It errs on the safe side, and is among [the suspects](../checks/suspects.md).
2. A mote turned from `current` to `behind`. That is the first finding below, and is mended.
3. `nothing seals` came late, which is the second finding below.
4. The two busiest sources were `behind` with no fault. Their own readings had filled their flashes, and no visit but the first lay before the window's first hour. So they had probably erased pages that no visit had dated, which the promises allow and the rule does not know of.
   Of that history's readings 2,499 never sealed, and 2,488 of those had been erased. That is [known issue](../docs/known-issues.md#seals-are-late) S30. No rule broke, since their window ended first, and all came home.
5. Fourteen of 586 seals were late. That bench ran 900 times too fast, and its daemons waited half a survey second for a core at each waking. It has the marks of S11.
6. One reading was dated three minutes after the emulator's time. Its mote's line was cut, so it went by the system's clock, by which it was right to 20 seconds. The emulator was lagging then.
7. Five motes said `nothing seals` just after a restart, although fresh readings of theirs had sealed before it. Each still had an old upload waiting, and a daemon forgets its last seal at a boot. It is among the suspects.
8. A mote that four flights had called `current` was `behind` at the next two, with no new fault. The longer window still reached back to its last boot, and fewer than a quorum were `current`. It looks like a rest of the first finding below, but was not traced. It errs on the safe side, and is among the suspects. That history is the last of `make history`, which may therefore exit with 1.

No rule was eased for any of these.

## Three findings, traced
| finding | cause | how it was shown | now |
| --- | --- | --- | --- |
| A mote that was `current` turns `behind` with no new fault | A mote dates its record of a visit a second or two after the visit opened, and the drone took the opening as the bound. So the last flight never cleared a boot for good. A flight with too few sound motes then judged the boot again, if it read that mote's whole index | On the flash the record said second 76,594, and the archive 76,592. Time stands still during a visit in the tests, so none saw it. With 0.6 s for each request, six motes show it | [Mended](bugs/late-record-of-a-visit.md) |
| `nothing seals` comes late | The warning ages readings by the mote's monotonic time, in which a long pause or outage is no time. A restart after one also loses the time since the last save | A lone daemon said it after 3.03 hours. After a pause of an hour that took 4.04, and after an hour down 4.26 | Open, as M60 |
| A sound mote is `SILENT` on emulated co-processors | A daemon reports the system's uptime if that is the smaller. If it starts while the emulator lags, its boot seems to move later as the emulator catches up | With the emulator starved for 25 s, three motes reported 8.3 hours for 12.6, and were called silent. With `attach_uptime` left out where the clock does not keep pace, none was | Mended in that way (M61) |

**A wrong guess.** The first finding had always followed a late seal, so void late votes were suspected first. Late seals have no part in it. The histories only happen to fly over bare quorums just then.

## The scripts of earlier bugs
Each drives the unchanged programs from outside. They were played between 34f8e37f and f0807d9c, and not on the last commit. None showed a bug that had come back.

| scripts of the bugs of | hold as they are | hold once adapted | no verdict |
| --- | --: | --: | --: |
| 0.5.0 | 10 of 12 | 2 | 0 |
| 0.4.0 | 108 of 114 | 5 | 1 |
| earlier releases | 89 of 115 | 8 | 18 |

- Eight could not reach `watch`, which now wants a token. They hold with `--no-token`.
- Two caught a mote at the write of a whole block, and writes are now shorter. They hold when they catch any write of a share.
- One waited for a reading to expire, and one for a source to fill that now has its readings held. They hold with a flight in place of the wait, and with a source that is cut off and given more rows.
- Three failed in their set-ups on the busy machine, and held unchanged when played again. In one of those a reading that is offered 30 ms before a crash did not come home, and its ledger was not kept. With the crash moved closer, the offer gets no answer and the output is the same.
- Of the 19 with no verdict, 17 had stopped fitting by 0.4.0. Two of those say that their bug shows, only because nothing is confirmed before a first flight. One more waits for an expiry. The last, of long trains on a serial line, has its undated offers refused as held up, and was not adapted.

Nobody else has read the adapted copies.

## Not tried
- More than 100 motes, or more than 900 readings an hour. The top rates are accepted only for 3,000 motes, so the counted backlog of a busy survey and gateways that take turns (G13) were not met.
- The two hours after a roll call (C50). In every landslide too many motes had other faults for that promise to be owed.
- The rival round, `forest`.
- Two teams that make different changes, a longer record, and a window that lapses. H8 has no rule of its own.
- All that [the last check](recorded-landslides.md#not-tried) did not try, but for more motes and more hops.
