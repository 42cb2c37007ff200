# The waits that users notice

Four waits were known to be too long: `plan` for 3,000 motes, the flight that it asks for at a small site, and the export and the merge of a year's archive.

The timings on "the server" compare f36f9290 with 0.5.0 (ffb2b433) in turn, three times each, on 32 cores that ran nothing else. Its host was busy in the third round, which gave the slowest figures. All others are of a shared machine with 35 to 100 runnable processes.

## `plan`
### Where the time went
This is `frostline plan glacier-hintereisferner.geojson -k 800 --range-m 80 --motes 3000 --jobs 2` at 3d242448, once, with the fastest compiled build. More jobs would not have helped it.

| step | minutes |
| --- | --: |
| the plan's own calm run and landslide, side by side | 7.3 |
| arithmetic for 64 other ranges, numbers of motes and landslides | 2 |
| a trial of 5,513 motes, which fails | 15 |
| a trial of 7,338 motes, which passes | 25 |
| in all | 49 |

So the plan itself already met the aim of 20 minutes. The rest was the search for a remedy, which played up to eight trials one after another.

### Options
| option | verdict |
| --- | --- |
| fewer hours, or a part of the site | no. That plan first runs out of frames in its fifth hour, and a remedy is promised to pass the same trial |
| share one run among cores | no, [too few events fall together](simulator-speed.md#fast-enough-for-a-month) |
| **play all trials side by side** | yes. Arithmetic alone says which values will be tried, so each second try can begin with the first |
| **begin the search with the plan's own runs,** if arithmetic shows that the plan will fail | yes |
| begin it for every plan | no. A plan that passes would keep a dozen cores busy for nothing |
| **end a trial once either run has failed,** or its calm run is out of frames | yes. Later hours cannot undo that |

The search lists the questions that it may need, with the most urgent first, and `plan/workers.py` keeps the first so many running. With one job it asks them in the old order. An event's three runs are now played beside the plan's own too.

### What it gives
| on the server | 0.5.0 | now |
| --- | --- | --- |
| Kesselwandferner, 60 m | stopped by `timeout` after 250 s, at hours 7.8, 7.0 and 7.4 of its first run, so before any search | 656 s and 629 s. The third run was stopped after 394 s, when the server's hour was up |
| Hintereisferner, 80 m | not run | stopped after 790 s, while it still played 5,513 motes. One run, beside the first of the row above |

**So the aim is met on one glacier, and not shown on the other.** There the wait is now that of the one trial of 7,338 motes, which took 25 minutes on the shared machine. No whole plan of 0.5.0 was timed, so there is no measured ratio.
The three changes were not timed apart. By the first table, playing side by side saves 17 of its 49 minutes, and beginning early 7 more. Ending early saves nothing there, since the trial that passes is the longest.

A plan that fails only in the simulator still takes two steps: its own runs, and then the search.

## The flight that a plan asks for
For 24 motes that log every ten minutes and are visited monthly, the plan asked for 78 minutes. A simulated flight had taken 125 s on the air.

**That comparison was probably unfair.** A scenario with no traffic file offers a mote at most one reading an hour, so the plan's own `scenario.toml` plays a sixth of this site's load. At the full load the visits take 510 s with their waits, and the route 62 s.

The old estimate gave every stop a quorum's whole shares, at 12,000 bytes a second. But the drone fetches only shares that add rank, and only readings that it lacks. Here it fetched four motes' shares, for 364 s, and six motes' own readings, for 101 s.
The new estimate (`plan/visits.py`) rests on a reading coming twice at most: from its source, and in shares.

| the roll call's estimate, with each change added to those above | minutes |
| --- | --: |
| as it was | 78 |
| only the shares that add rank; at later stops only those that the dead may have withheld; 17,000 bytes a second | 19.9 |
| own readings only from the motes that are met before a decode is certain | 18.4 |

A later stop still allows for half of all motes being dead at the earlier ones. So a site with many stops stays further from what it takes.
Where visits last over 10 s, the plan now also lays out both a slow pass and a flight that hovers, and takes the quicker. The 12 and the 50 motes below were passed slowly before, in 29 and 27 minutes.

These are of `python -m benchmarks.planned_flight RUN --range-m R --play PLAN/scenario.toml`, with one seed. The plans have `--radio ideal`. A flight *takes* its visits and its route at full speed, though a drone may do some of both at once.

| site, and the plan's options | planned, minutes | takes | with 30% of frames lost | with the first motes dead | missed in any of these |
| --- | --: | --: | --: | --: | --: |
| 6 by 4, 60 m apart: `--every 10min --thermistors 8 --visited monthly --range-m 200` | 18.4 | 9.6 | 14.2 | 9.5 with 11 | 0 |
| the same with `--buried 10` | 18.4 | 9.8 | | | 0 |
| 4 by 3, 140 m apart: `--every 20min --thermistors 16 --visited 2weeks --range-m 260 --seed 31` | 4.6 | 3.1 | 4.3 | 3.0 with 5 | 0 |
| about 10 by 5, 90 m apart: `--every 1h --thermistors 5 --visited 2weeks --range-m 190 --seed 32` | 13.6 | **5.9** | 6.9 | 5.4 with 24 | 0 |

So the first site is at 1.9 times what it takes, or 2.2 times its visits alone, and the last at 2.3 times. The three sites also missed no mote in flights of half the planned time.

**A wrong guess.** The first estimate took rank for all that the drone wants. On the 12 motes two shares have full rank, but the drone goes on until three motes agree. Its first stop was given 113 s where the visits took 124, and only the next stop saved it. The estimate now counts three.

Radios that sleep, links that weaken with distance and sites cut in two were not flown. Twelve motes that are 280 m apart need a stop each, and are still given over an hour.

Two tests had pinned the old estimate, by demanding a quorum's shares at a stop. Their bounds are now lower, and follow from the readings' bytes. A new test flies a stop with the drone's own code.

## A year's archive
| seconds on the server, alone | 0.5.0 | now | aim |
| --- | --- | --- | --: |
| `export` | 39.3, 42.0, 37.3 | 12.1, 9.7, 14.1 | 16 |
| `archive merge` | exited with an error after 8 s. The message was not kept | 38.9, 32.5, 50.1 | 60 |

The other commands in [the results](../docs/results.md#a-long-surveys-archive) ran beside a plan on that server. `archive check` was the slowest of them, [at 132 s](archive-speed.md#what-it-gives) on the shared machine. It now shares its motes among workers too, and takes 13 to 17 s.

A profile of the export showed its parent process taking results through pipes of 64 KB, checking the archive alone, and sorting and writing `readings.csv` by turns. Each was changed. These are exports with one change undone, beside the plan:

| seconds | first round | second | third |
| --- | --: | --: | --: |
| all three changes | 15.6 | 10.9 | 17.0 |
| without pipes of 1 MB | 14.8 | 13.4 | 21.4 |
| without a thread that writes while the next stretch is sorted | 12.5 | 12.5 | 15.1 |
| without the check on several cores | 13.2 | 11.6 | 14.7 |

**None of the three shows a gain above the noise.** So the aims are met by the eight workers, which had been built before and never timed.

### With every reading in doubt
The row `in-doubt` of `benchmarks/long_survey.py` finds every clock five hours out, since the first flight. For 40 such motes a profile showed three causes:

| cause | of the samples | change |
| --- | --: | --- |
| for each flight, a search through all 730 periods between visits | 28% | a binary search, and facts of a period are kept |
| the parent dated every reading again, for the export's digest. That includes some of the first row | 22% | workers do it |
| a profile in doubt was unpacked by itself, even if it had its sensor's own time | 13% | those are unpacked as arrays |

Together they took those 40 motes from 17.1 to 9.8 s of processor time, with the same files. The whole year now takes 260 s on two cores. It was not timed before these changes.

**Still slow.** Closing the archive after all those clocks were found wrong makes every mote's summary again, on one core. Before these changes that had not ended after ten minutes, and it has not been timed since.

## A flight at the top rates
The aim is 30 minutes of radio for 48 hours, with a decoder that keeps up. Nothing had to change. These are of `python -m benchmarks.thin_flight` at f36f9290, once each.

| options | radio, s | processor, s | longest pause, s |
| --- | --: | --: | --: |
| `48 --k 3700 --lean --missed 0.0005 --seed 11` | 1,141 | 116 | 5.4 |
| `48 --k 3700 --missed 0.0005 --seed 12` | 1,188 | 103 | 3.1 |
| `48 --k 6600 --record-bytes 28 --lean --missed 0.0005 --seed 11` | 1,114 | 137 | 9.2 |
| `48 --k 6600 --record-bytes 28 --missed 0.0005 --seed 12` | 1,154 | 133 | 6.0 |
| `48 --seed 11` | 404 | 51 | 3.3 |
| `720 --seed 11` | 3,398 | 278 | 4.8 |

The 31 s for decoding a month from 920 answers (`benchmarks.thin_decode speed --pages 2`) was not measured again, and has left the results.
