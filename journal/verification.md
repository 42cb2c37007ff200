# What was run, on which commit

Edits to tests and checkers were reviewed afterwards, apart from the work that made them
([replaced-tests.md](replaced-tests/README.md), and [below](#changes-made-after-a-test-failed)). Runs that failed are listed too. The newest come first.

## Since release 0.6.0

| check | commit | result |
| --- | --- | --- |
| `.ci/run` | 64a28e84 | **failed** in 2 tests, from [a fix of A125](bugs/a125-a-rehearsed-flight-turns-back.md), which was then taken back. The other 12,007 passed. |
| `.ci/run` | 7714c13c | **failed** in 1 of 11,989 tests. Another process took the port of a test's office while that was down. Such ports now come from below the system's own range, and stay claimed. |
| the scripts of 0.6.0's open bugs | 6bf5cefb | 88 of 93 hold. **Three still show A107 or S87.** Two give no verdict, since their files state no unit, and hold with `unit = "C"`. |
| the landslide on 3,000 simulated motes | 6bf5cefb | every promise kept: all 43,415 readings sealed within 90 minutes, and the busiest 1% spent 244.0 mJ a reading on the ideal radio |
| timings against 0.6.0 on a quiet machine | 7714c13c | **no figure,** since the limit of 200 seconds that was set was too short for either commit |
| the weathers at 3,000 motes, the whole tortures, `make history`, `history-landslides`, `blackbox` and `model` | | **not run** |

## Release 0.6.0
Two small changes of `src/` followed 7d72cde1: [a race in the testbed](pages-on-many-machines.md#a-fault-of-the-testbed), and a guard against [a record that is too short](release-checks.md).

| check | commit | result |
| --- | --- | --- |
| `.ci/run` | 7d72cde1 | passed, with 11,051 tests |
| the landslide on 3,000 real processes | 3d242448 | [every promise kept](pages-on-many-machines.md#one-machine) |
| 3,000 real processes on 25 failing machines | 940442d0 | no loss and no wrong value, but [**seals were late**](pages-on-many-machines.md#twenty-five-machines) |
| the rate and the energy | 3d242448 | [their page](rate-and-energy.md) |
| the weathers | see their page | [**20 of 24** kept promise 7](weathers-of-0-6-0.md) |
| the tortures | c2649e86 and 0e840b91 | [**5 of 272 seeds failed**](tortures-of-0-6-0.md) |
| `make history`, `history-landslides` and `blackbox` | mostly 7d72cde1 | [**two histories of landslides failed,** and three seasons were not played](recorded-release.md) |
| upgrades, old bugs' scripts, the model and the fuzzers | several | [their page](release-checks.md) |
| `make demo` and `make test`, from a fresh clone on two cores | 811bdbdf | passed, in 2.6 and 5.6 minutes with their set-up |
| `sim`, `check` and `fly` from a wheel and from a git URL, outside the checkout | 811bdbdf | passed |

The machine's load was often over 50, on 32 cores.

## Release 0.5.0
Three small changes of `src/` followed e591863b: [two undone mends](bugs/t68-last-finds.md), and one of [A49](bugs/a49-routine-flight.md). No check below ran on those.

| check | commit | result |
| --- | --- | --- |
| `.ci/run` | e591863b | passed |
| the landslide on 3,000 real processes | 71be96b7 | every promise kept, with 48,836 sealed |
| 114 scripts of 0.4.0's bugs | e591863b | 110 hold. **Four fail their set-up:** adapted copies of M33's and A45's hold, and one each of M15 and A32 has no verdict |
| 115 of earlier releases | e591863b | **95 hold, of 98.** One held when played again, one holds since the mend of A49, and one twice found its port busy |
| 15 independent records | e591863b | no wrong value, false `complete` or lost seal. **One lost three verdicts after `--start-over`,** which is not traced |
| `make history` | e591863b | **the third run broke D34** seven times, by a silence between consecutive readings. Not traced |
| `make upgrade` | e591863b | nine runs, no breach |
| `make blackbox` | e591863b | 27 seasons ended, with 0 rules breached |
| aimed tortures, 100 seeds of four kinds | e591863b | **14 of 400 failed:** 12 by S8, and two by A33 |
| plain and `--settings` tortures | e591863b | 100 and 100 seeds passed, and 0 failed |
| `make model` | 33963f37 | 125 of 125 |
| the weathers and the energy | a40950c5 | in [the results](../docs/results.md) |
| `make devices`, `fuzz` and `demo`, the wheel and the git URL | | not run |

The machine's load was often over 100, on 32 cores.

## The third mends after release 0.4.0
| check | commit | result |
| --- | --- | --- |
| `make model` | 7255b360 | all 116 searches ended as they should |
| `make devices` | 7255b360 | passed with eight emulated cores. **With two it [never got started](bugs/k8-emulated-devices.md)** |
| the 115 scripts of earlier releases' bugs | 7255b360 | 97 hold. 17 do not, as on 0.4.0. The last had a reading refused in its set-up on an overloaded machine, and held when played again |
| aimed tortures, 100 seeds of each of four kinds | 7847d5c4 | **16 of 400 failed.** 11 were late for want of a majority (S8). In three of `--wear` a mote stayed `behind` too long ([A33](leads-flights.md#behind-for-too-long-with-a-flash-that-takes-no-writes)), and seed 81 was [a false alarm](bugs/check-took-a-roster-for-stored.md). Seed 57 showed [A70](bugs/a70-replayed-copies.md), and passes since. Of nine that were also played on 0.4.0, all but that one fail there too |
| recorded histories of real daemons, by an independent checker | 7255b360 | 19, with 115,455 readings, 190 flights and 507 faults, had no wrong value, false `complete` or lost seal. 77 of the 140 promises had no case |
| `make demo` from a fresh clone, a wheel and a git URL; the tutorial as printed | 0a6b0415 | passed |
| `make fuzz`, which needs about 49 core-hours | several | three fuzzers ran all 200 seeds, and ten ran 3 to 101. They found two faults, both mended |
| harsh flicker among 3,000 motes, one run of each | before and after the round's mends | **87.0% in time, and then 79.4%.** [Two more seeds fell too](bugs/s5-traced-causes.md#a-step-back-in-harsh-flicker). Not traced |
| the 114 scripts of 0.4.0's bugs, `make blackbox`, `history` and `upgrade`, the other tortures, and 3,000 real processes | | not run whole |

The benchmark below, run in the same way, gave these for b0a62ed1 and 05d79e8c: `fly` 4.6 (4.3 to 4.7) and 4.9 (4.8 to 5.0), `health` 0.7 (0.7 to 0.8) and 1.0 (1.0 to 1.1), `export` 12.1 (10.8 to 12.6) and 13.3 (12.5 to 15.6).

## The second mends after release 0.4.0
| check | commit | result |
| --- | --- | --- |
| aimed tortures, 24 seeds of each of four kinds | 4a52130b | 95 of 96 passed. **Seed 5 of `--wear` is late** after seven of its 16 motes are wiped, by just as much on 0.4.0 |
| `make blackbox` | 4a52130b | **two seasons failed.** In `clocks` nothing sealed for five hours, which led to the mend of K27, and the frames of its fast motes passed 1,500 in a true hour. In `silence` 6 of 96 readings were late, which is not traced |
| `make history` | 36265f40 | two of its three runs broke no promise. **The third** showed A66 and [K1](bugs/k1-hung-flights.md) |
| the upgrade from 0.4.0 in all three ways, and from 0.3.0 with kills | 36265f40 | no breach |
| recorded histories of real daemons, by an independent checker | five, up to 436b2a9b | 26, with 52,631 readings and 395 flights, had no wrong value, false `complete` or lost seal. Some had co-processors or stripes. It has rules for 59 of the 140 promises, and put its other flags down to known bugs or to its bench, mostly by reading |
| the 114 scripts of the independent tests of 0.4.0 | 80b9e09b | 112 hold. **One of S21 had 133 of 429 seals late** at a load of about 40. At about 25 it then had none late twice at 4785b860, and 0 and 11 at 4a52130b. One of M15 could not load its mote in time |
| `make devices`, `model` and `fuzz` | | not run whole |

The first mends were tested by others once more, and these twice. Every pass found more, above all in loggers' files and in the accounts of second boards.

The benchmark below, run in the same way, gave these for b0a62ed1 and 80b9e09b: `fly` 4.5 (4.3 to 5.1) and 5.4 (4.5 to 5.5), `health` 0.8 (0.7 to 1.3) and 1.1 (0.9 to 1.7), `export` 10.8 (10.6 to 11.6) and 15.7 (10.7 to 19.4).

## The first mends after release 0.4.0
| check | commit | result |
| --- | --- | --- |
| the 114 scripts of the independent tests of 0.4.0 | 9faca226 | 102 hold, with all those of the worst rank. 11 show M4, M40, M42 and T41. One of M15 could not load its mote in time, on a busy machine |
| `.ci/run` | 311add97 | **2 failed:** two sorties in one second disputed each other's clock, which was mended, and one case of S5 had begun to pass |
| three rough sites of 3,000 motes, simulated for 50 hours on the board | f0602b5a | every promise kept. The busiest 1%'s radios spent 122.5 to 124.0 mJ an hour, where an independent test gave 122 to 124 for 0.4.0 |
| twelve weathers on each of a rough and a harsh site of 3,000, for 14 hours | 9faca226 | all rough and ten harsh ones were in time, where that test gave nine. **Harsh flicker had 80.1% in time, against its 83%, and harsh fog 872 of a backlog late, against its 480** (S5, not traced) |
| recorded histories of real daemons, by an independent checker | 9f07b3d6 | two, with 9,735 readings, 31 flights and 36 faults, broke no rule |
| the tortures, `make history`, `blackbox`, `model`, `devices`, `fuzz` and `upgrade` | | not run whole |

Independent tests attacked the mends twice, and both times found holes in those of M35, A40 and T33, some of them new losses. Each bug's page has them.
Those tests only read the mends of M31 to M33, M37, M43, T39, T44, T48, A43, A46, A54, A58, A60 and A64.

`benchmarks/long_survey.py --thin 10`, a year of 3,000 motes, ran three times on each commit in turn. The host was noisy, so these are the median and the range, in seconds.

| | b0a62ed1 | fcfaa19a |
| --- | --: | --: |
| `fly` | 4.7 (4.0 to 5.6) | 5.6 (4.3 to 5.7) |
| `health` | 0.7 (0.7 to 1.2) | 1.1 (1.0 to 1.6) |
| `export` | 12.3 (10.5 to 17.3) | 16.6 (12.1 to 21.3) |

## Release 0.4.0
The closing checks are of 3a03e2a1. Two mends of the mote followed, b4b80d03 and 959168a9. Each check has a page:
[the tortures](closing-tortures.md), [the black box, the devices and the upgrades](closing-checks-from-outside.md), [recorded histories](recorded-histories-of-the-release.md) and [many machines](pages-on-many-machines.md).

| check | commit | result |
| --- | --- | --- |
| `make demo` from a fresh clone, on two busy cores | 3a03e2a1 | 269 of 269 sealed readings, in 3.2 minutes with the set-up |
| the demo from a wheel and from a git URL; the tutorial and the bench of the guide to deploying, as printed | 3a03e2a1 | passed |
| `make test` from that clone | 3a03e2a1 | **4 failed,** and 5,630 passed: `fly`'s help, an upload of a week, a link that blinks, and the fuzzer of frames. All had passed at 6f9c7223. At 9112ecae their cases pass, or are expected failures |
| the printed commands of 0.3.0's README and its guides to deploying, the co-processor, a live mesh and analysis | 59cf2094 | passed |
| the results marked †: energy and weathers; the reply's 14 ms and a month's flight | 0099651c; 41922d06 | not repeated |

## Release 0.3.0
None of these is of the release's last commit.

| check | commit | result |
| --- | --- | --- |
| 3,000 mote processes on 100 hosts of one machine, 52 hours; 40 hosts destroyed at hour 48.5 | 85eb0ae9 | every promise kept: 37,760 sealed, 52 hours `complete`, largest blind set 818 of 920. The machine was overloaded, so only 11 readings were held to 90 minutes |
| the busiest 1% on the board, rough ground, 50 hours, seeds 1 to 3 | 85eb0ae9 | 127.9, 138.6 and 120.4 mJ. **Seed 1 sealed only 98.94% in time,** where it had 99.99%; the cause was not traced |
| recorded histories of daemons on both radios, 7 runs | 96fb6ecc | 7,412 readings and 139 flights, with no sealed reading lost, no wrong value and no false `complete` |
| the fuzzers of frames and flash, a million cases each | ebff9b18 | clean. The other five did not finish |

Not repeated for the release: the black-box suite, the emulated devices, `make upgrade`, and 300 seeds of each torture.

## The energy of csl
Each is of 3,000 motes with no fault, on seeds 1 to 3. `git show a1ef43ab:docs/results.md` has each run.

| run | commit | result |
| --- | --- | --- |
| the board, rough ground, 50 hours | fcfafedc | 126.0 mJ; every promise kept |
| the board, rough ground, 30 hours | 055af68e | 134.4 mJ; every promise kept |
| the cc2420, rough ground, 50 hours | 055af68e | **168.3 mJ, against an aim of 135;** every promise kept |
| the board, harsh ground, 24 hours | 055af68e | 251.3 mJ; promises 1 to 6 held. **Seed 3 sealed late** |
| the cc2420, harsh ground, 24 hours | 055af68e | 385.6 mJ; promises 1 to 6 held. **Seeds 2 and 3 sealed late** |

The runs of 24 and 30 hours were begun for 50, and stopped for want of time. Their logs were cut at that hour, which gives the same record as a run of that length.
The clock filter changed once more after fcfafedc, at 1974f3f4, and no figure is of that commit.

## A check under load, with csl
The promises were listed from the requirements and the documents, apart from the code. [The suite's table](../checks/README.md) gives each with its rules. In short:

1. A seal is durable, and on more than 40 motes across the basin.
2. Any quorum decodes the window, also just after 40% are lost.
3. An accepted reading is never dropped in silence.
4. No value or time is wrong, and `complete` hides nothing.
5. Stale motes and junk spoil nothing, and an old or empty flash catches up before it counts.
6. A mote keeps to 1,500 frames and 72 s of radio an hour, 256 KB of flash and 64 KB of tables.
7. 99% seal within 90 minutes, or 3 hours with many silent.

Until now the suite had used only the radio that is always on. It gains the season `asleep`, on the board with `csl`, and a rule for the 72 s.
Sensors offer the full load and keep their own record, while motes are killed, paused, cut off, wiped and rolled back, the whole mesh and the drone are killed, and 39% are destroyed just before a flight.
Other seasons were played on the board too, by setting their plan's `radio`. All ran on real processes. A trial of 16 daemons on emulated co-processors used a script that is not kept.

**The last pass was at d44269f0.** The rows of 1e0fbd47 are of the same `src/`. Each season was played once on each commit that is named, and no case failed.

| season | commit | motes | readings offered, sealed | flights | cases | most in any 60 minutes |
| --- | --- | --: | --- | --: | --: | --- |
| `asleep` | d44269f0 | 69 | 360, 320 | 13 | 16,826 | 12.0 s, 536 frames |
| `signals`: kills, swapped disks and pauses that the mesh is not told of | d44269f0 | 105 | 690, 651 | 17 | 22,635 | 37.5 s, 797 frames |
| `blocks`: more than a quorum lose blocks | d44269f0 | 69 | 546, 513 | 5 | 9,853 | 26.8 s, 1,069 frames |
| `rejoin`: a quorum is written off, rejoins and is rolled back | d44269f0 | 105 | 624, 409 | 11 | 13,760 | 44.0 s, 830 frames |
| `daemons`, over UDP, always on | d44269f0 | 30, and 2 added | 763 accepted, 687 | 12 | 13,982 | within the budget |
| daemons on co-processors: killed, paused, wiped, rolled back, and then a bare quorum into an empty archive | d44269f0 | 16 | 262, 230 | 5 | 2,918 | asleep 99.8% of the run |
| `slide` | 1e0fbd47 | 156 | 736, 555 | 10 | 21,422 | 32.8 s, 632 frames |
| `grounded` | 1e0fbd47 | 69 | 467, 437 | 6 | 7,524 | 47.5 s, 664 frames |

`asleep`, `signals` and both trials of daemons also held at 1e0fbd47, and `daemons-planted` saw its fault there. The suite's rules caught every mutation; the trial on co-processors has none.
A reading that did not seal was refused, or was not owed a seal: its mote was struck, too many were silent, or the run ended.

**One promise did not hold: the 64 KB of promise 6,** which cannot be seen from outside and was found [by reading the tests](replaced-tests/README.md#loosened-without-right).
At k = 800 the caps sum to 64,139 bytes, if a received train lies in the room that open codewords leave. In calm simulations a train overran it by up to 4,248 bytes, which makes about 68,400.
That is a sum of caps. The other tables were not measured at those moments, and no reading is at risk.
`Disseminator._train_room` must also subtract the spare rows of `_last_acked`. That was tried on 150 motes with a cap of 30 rows, where it removed an overrun of 1,635 bytes. It is not in d44269f0, and its cost in energy was not measured.

Not checked here: more than 156 motes, more than one machine, the cc2420 without the board, fading links, a window of 48 hours played to its end, and the suite's other seasons.

## The tortures and fuzzers on the board
| check | commit | result |
| --- | --- | --- |
| `.ci/run` | 1974f3f4 | all 3,233 tests passed, and none was skipped |
| first torture, `--radio board`, seeds 1 to 300 | 1974f3f4 | none failed: no crash, and no breach of promises 1 to 7 |
| aimed torture, `--radio board`, seeds 1 to 300 | 1974f3f4 | none failed. That includes seed 124, in which a mote once missed the drone after its clock jumped |
| the fuzzers, far short of `make fuzz` | 1974f3f4 | clean: 500,000 cases each of `csl` and the co-processor, and 50,000 of each other |

Not run: either torture on the cc2420 with `csl`, or with `--upkeep`, `--clocks` or `--settings`.

The first run of the whole suite with `csl`, at 055af68e, failed 16 tests. One was [wrong](replaced-tests/README.md#when-csl-met-the-whole-suite), four were of pages and names, and the rest were of `csl`.
**Two of those were not mended at their cause.** In `csl/test_aimed`, on the board, a relay died while collecting, and the round aborted: three orphans were adopted too late or never, since the way round took four
helpers or more. It passes since other mends changed the run's timing. The same test passed on both radios with seeds 2 to 8. In the rival `csl-mesh`, one reading of 57 sealed late after a jump. That was not traced, and it too passes now.

**The fault tests have little margin on other seeds.** 31 of them were run on seeds 1 to 6 at 4b2075dc, and 21 of 186 runs failed. They left a few links out of step, started a round
early, or missed a limit on energy. Most of the causes have had mends since, but the trial was not repeated.

## Release 0.2.0
**0.2.0 is commit 8ac6b16,** which is the baseline for all that follows. The commits after it, up to this page, change only documents and one test.

| check | commit | result |
| --- | --- | --- |
| both tortures on the ideal radio, seeds 1 to 500 of each | 8ac6b16 | none failed |
| aimed torture on the cc2420, seeds 1 to 500 | 8ac6b16 | promises 1 to 6 held. **Seeds 243 and 425 sealed late,** as they do at 5b7ad6f |
| first torture on the cc2420, seeds 1 to 500 | 8ac6b16 | promises 1 to 7 held. **In seeds 34 and 407 a wiped mote did not refill.** Seed 34 fails at 5b7ad6f too. Seed 407 passes there, where it has no lost blocks; its cause was not traced |
| `make fuzz`: a million each of frames, flash images, images with lost blocks, answers and visits | 8ac6b16 | clean |
| `make blackbox`, [run apart from the work](third-hunt.md) | 8ac6b16 | all 26 seasons held: 496,966 cases, and all 346 mutations caught |
| `make model` | shortly before 9903f45; `model/` has not changed since | all 55 searches ended as they should |
| [the survey on 100 machines](full-window.md#the-run), 55 hours | 9903f45 | every promise kept; 99.30% in 90 minutes |
| the busiest 1% on rough ground, cc2420, 50 hours, seeds 1 to 3 | 9903f45 | 122.1, 137.6 and **123.9** mJ, as at 5b7ad6f; every promise kept |

Not run on these commits: `make devices`, the tortures with `--upkeep`, `--clocks` or `--settings` beyond a few dozen seeds, and the peers.

The first passes of these checks failed, and the mote changed four times after 9903f45:

| found by | what | mend |
| --- | --- | --- |
| aimed seed 278, cc2420 | motes with a spent budget did not answer the drone | 761fa4b, which broke promise 6, and then 02daf2c ([the story](replayed-visits.md#calls-and-openings)) |
| aimed seed 90, cc2420 | the monitor counted too few holders, since blocks were lost after every mote had voted | the monitor was wrong, and its new rule [was checked](replaced-tests/README.md#a-loss-between-the-votes-and-the-seal) |
| the fuzzer of frames | a forwarded detour of 117 bytes | 761fa4b |
| the fuzzer of flash | a nonsense count of frames kept a mote from answering; readings that share a short id were dropped by the drone; a nonsense leap of ten years expired a reading | 9ac07c5, 055f4db and 8ac6b16 |
| the fuzzer of visits | a call that was longer than a frame was answered | 8ac6b16 |

[What still breaks a promise](third-hunt.md#what-is-left) is listed with the hunt that found it. `mote/` has 13,235 lines, where it had 15,375. The rivals' 2,406 account for that, and the rest has grown a little.

## After the second hunt, and the mends for fading
The last change to the mote is db6e3fe, and 0b67a9f has it. [The second hunt's page](second-hunt.md#the-check-after-the-last-mends) has the check from outside, which was made two changes earlier.

| check | commit | result |
| --- | --- | --- |
| first torture, ideal radio | 0b67a9f | 157 seeds, none failed |
| aimed torture, ideal radio | 0b67a9f | 318 seeds, none failed |
| aimed torture, cc2420 | 0b67a9f | 122 seeds, none failed |
| first torture, cc2420 | 0b67a9f | 38 seeds. **In seed 34 a wiped mote did not refill** |
| aimed torture on shadowed ground, ideal radio | 76f57f8 | 49 seeds, none failed |
| the same on the cc2420 | 2d29426, and with the first mends for fading | **Seed 32 sealed only 98% in time on both,** with links dead for 30% of the time |
| the landslide on 300 motes, cc2420, seeds 1 to 12 | soon after 2d29426 | clean |
| `make test` | 0b67a9f | **7 of 2,336 failed,** all by planting a false vote that the mote now notices. They plant it deeper, and pass |

The tortures were stopped well short of their 1,000, 2,000 and 500 seeds. `make fuzz` and `make model` were not repeated.

| the busiest 1% on rough ground, seeds 1 to 3 | 2d29426 | after |
| --- | --- | --- |
| cc2420, 50 hours | 120.8, 111.5, 120.5 | 116.0, 115.6, 122.9 at 46f198b |
| ideal radio, 10 hours | 155.6, 145.1, 146.0 | 153.3, 150.7, 156.3 at 0b67a9f |

Those basins were square. The project now quotes [longer ones](reference-basins.md), which cost more.
The ideal radio's figure may have risen by about 3%. Its mean did not.

The change to those seven tests was reviewed afterwards, and is as strict. db6e3fe was reviewed too, and can only take votes away.

## A check from outside, after grafts, upkeep and real daemons
It was made apart from the work on the vault. [The suite's page](../checks/README.md) lists the promises, and those that no season checks. The mote, the daemon and the drone were read, and faults were aimed at what looked weak.
That found four breaches. Each has a test that fails without its mend. The mends have since been reviewed.

| promise | breach | mend | test |
| --- | --- | --- | --- |
| 3, 4 | A drone that was paused for an hour as a visit opened set a clock that was 30 s out wrong by 30 minutes, and made pending readings expire early | The drone opens again. A loose time moves a clock only for the better, and dates nothing ([design.md](../docs/design.md#why-wrong-clocks-do-no-harm)) | `test_paused_drone.py` |
| 4 | `fly` over a run or a live mesh stopped at a quorum, and called hours `complete` without the batches that only one or two motes gave. It takes a narrow batch: a quorum of 1 showed it in simulation, and one of 3 with made-up motes | Every landing salvages | `test_small_quorums.py` |
| 4 | Such a batch could make hours `undecodable` although a current quorum had decoded it | A batch that verifies spoils no verdict | the same |
| 1 | With stripes, a seal took a quarter of the basin to hold a quarter of a stripe. With 30% of the motes left in one strip, readings sealed with 1 holder outside a quarter, where 5 were owed | A seal takes a third of a stripe ([design.md](../docs/design.md#very-large-surveys)) | `test_stripe_spread.py`, with stripes of 120 motes |

Two limits were only written down. A boot from a flash that has been taking no writes forgets the frames sent meanwhile, as a rollback does. And two devices that run under one id would both be counted.

| check | commit | result |
| --- | --- | --- |
| `python -m tests.support.mote.relay_storm`, seeds 1 to 60, and 12 on `rendezvous` | f732c61 | clean: 2,606 faults, 2,473 grafts, 12,243 readings sealed |
| the same, 1 to 30 | dd3add0 | clean: 1,055 grafts |
| `python -m tests.support.audit.tiny_surveys`: its first form, 60 seeds | f732c61 | **14 failed**, by the second breach. One of them, with two motes, also sealed late |
| the same, 388 seeds, with that mended | | **9 failed**, by the third |
| the same, 1 to 1,000 | 43b2cac | clean: 78,776 readings sealed. It does not judge promise 7 |
| `python -m tests.drone.aimed_overflight`, 1 to 72, and 1 to 40 again | before and at 43b2cac | clean. The first had 375 flights, 214 pauses and 15 kills |
| `torture --aimed --upkeep --settings --radio cc2420`, 7001 to 7018 | f732c61 | safe. **Seed 7009 broke promise 7**: one mote's readings never sealed. The cause was not looked for |
| `torture --aimed --upkeep`, with `READINGS_PER_STRIPE` edited to 20 | before and at 43b2cac | **seed 1 of 7 showed the fourth breach.** With the mend, 14 seeds were safe. Five broke promise 7, which stripes of 45 to 75 motes can hardly keep with 40 holders |
| the season `daemons`, first form | before 43b2cac | safe, but **134 of 397 readings sealed late** (below) |
| `daemons` | before 43b2cac, and at dd3add0 | every rule held both times: 725 readings accepted, 646 and 649 sealed, 12 flights and 9 quorums of copied flashes |
| `daemons-planted` | before 43b2cac, and at dd3add0 | the planted fault was seen both times |

**The first form of `daemons` failed, and the test was changed.** Its air was a thread beside the sensors' threads, and heard again every frame that it passed on. The machine was overloaded too.
On a calm bench, one frame in a hundred waited 6 survey seconds in it, and the sensors' work grows with the backlog. At such delays [seals are known to be late](../docs/known-issues.md). The failed run's own delays were not measured.
The same offers and much the same faults sealed in time in the simulator, in six runs of six. The air is now a process of its own, and the season takes a third of the CPU time.
Its speed, seed, load, faults and limits are as they were. A mutation now counts as caught if it brings a new failing case, and no longer only if it brings more. Both changes have since been [reviewed](replaced-tests/README.md).

## Since the rules for time and standing changed
| check | commit | result |
| --- | --- | --- |
| aimed torture, seeds 1 to 986; first torture, about 495 seeds | 8768a3c | **3 and 1 failed** ([aimed-torture.md](aimed-torture.md)) |
| aimed, 987 to 2,000; first, about 500 more | b22a46b | **4 failed**, and none |
| aimed, 824 seeds; first, 410 | 3674390 | none failed, but **two tests did**: a held-back time, and the cost of refills |
| aimed, 94 seeds; first, 41 | 621d8ec | **seed 26 of the first failed**, and that change was taken out ([time-and-standing.md](time-and-standing.md)) |
| aimed, seeds 1 to 2,000; first, 1 to 1,000 | 2c71b38 | none failed. Aimed seed 1927 sealed nothing, so 2001 took its place: 1,090,880 readings sealed, 23,472 quorums decoded, least margin 6 motes |
| aimed seeds on real processes | 3674390 | 12 counted and none failed. Two more had no quorum at any flight |
| `make independent`, `make outsider` | 3674390, 2c71b38 | every promise held, both times |
| `make model` | 31b919d | all 35 searches ended as they should. No modelled rule has changed since |
| the tests, with the fifteen seasons | 2c71b38 | 1,299 pass |
| the mote's branches, over 12 aimed seeds | 2c71b38 | about 98 were not taken both ways, mostly guards against damage and bad frames |

Not repeated: `make fuzz`, `make demo`, the tests on 2 cores, the torture at 3,000 motes, and anything on many machines. One rule of the checker changed after the
review had finished: a backlog is owed no seal after its source has reported it expired. The test of a clock that was set back and crept, which is new, allows a second of rounding.

| season, 3,000 motes; `frostline check` is clean on each | commit | hours | frames | mean | busiest 1% | p99 to seal, min | random | worst shape |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **calm** | 2c71b38 | 50 | 41.4 | 67.3 | 95.4 | 58 | 44 | 724 |
| rough, seed 1 | b22a46b | 50 | 46.2 | 81.6 | 126.8 | 59 | 44 | 743 |
| rough, seed 2 | b22a46b | 50 | 48.0 | 82.6 | 132.3 | 59 | 44 | 747 |
| rough, seed 3 | b22a46b | 50 | 47.1 | 80.8 | 130.7 | 59 | 46 | 724 |
| landslide | b22a46b | 62 | 47.3 | 72.5 | 109.2 | 453 | 53 | 796 |

The sections below are of the design before, up to commit d994524.

## Faults
| check | commit | result |
| --- | --- | --- |
| `make torture` | 3fd3ded | **2 of 1,000 seeds failed**, and the mote was mended ([necks.md](necks.md#what-the-torture-then-found)) |
| the same | 938f42e, caafbcb | none failed |
| the same | 1259435 | 1,000 of 1,000 seeds counted and none failed: 920,900 readings sealed, 19,371 quorums decoded, least margin 14 motes |
| every link at a half, 3,000 motes, 50 hours | 3fd3ded | **one reading sealed on nobody**, mended in caafbcb ([twin-tokens.md](twin-tokens.md)) |
| `frostline torture --motes 6000`, seeds 1 to 6, in two stripes | 011a8c4 | five passed. Seed 3 failed a checker that was wrong (below) |
| 30,000 motes for 6.5 hours: crashes, wipes, then 40% destroyed and a roll call | 011a8c4 | clean, with a margin of 61 motes; 99% sealed within 65 minutes |
| 1,000 machines, 400 of them destroyed | 5c4c97a | clean ([hosts.md](hosts.md#the-survey-on-1000-machines)) |
| `frostline torture --motes 3000`, seeds 1 to 24 | 73dcb99 | none failed: 174,616 sealed, 444 quorums, least margin 83. At 77f21ab one of the five seeds that were run to their end sealed only 98.8% in time |
| seeds 1 to 10 on real processes | 84c0491 | none failed: 7,845 sealed, 183 quorums decoded |
| `make independent` | 5c4c97a, caafbcb, 1259435 | every promise that it tried is kept, each time, with `ribbon` and `heavy-churn` on real processes too |
| `make outsider` | 5c4c97a, caafbcb, 1259435 | every promise held each time. Its first three runs found breaches in the live mesh ([outside-audit.md](outside-audit.md)) |
| `make fuzz` | 25869df | a million each of frames, flash images, answers and visits, clean |
| `make test`, fresh clone, 2 cores | caafbcb | **2 of 1,022 failed.** The mote was mended for both in 1259435, and neither test was touched |
| the same | 1259435 | 1,022 tests pass, in 13 minutes |
| `make demo`, fresh clone, 2 cores | 1259435 | 262 of 262 sealed readings exact; 113 s with set-up |

## Full size, in the simulator
At caafbcb, but for the week at 938f42e and 30,000 motes at 9382ec3. `frostline check` is clean on each. Energy is mJ a mote-hour. p99 is over all sealed readings, backlogs included.

| season | hours | frames | mean | busiest 1% | p99 to seal, min | random | worst shape | largest blind set |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **calm, at 1259435** | 50 | 40.5 | 66.7 | 94.4 | 59 | 45 | 719 | 823 |
| calm | 50 | 40.2 | 66.7 | 95.6 | 59 | 43 | 728 | 820 |
| calm, seed 2 | 50 | 40.6 | 67.4 | 94.6 | 59 | 44 | 704 | 828 |
| calm, seed 3 | 50 | 40.2 | 65.7 | 94.7 | 59 | 47 | 708 | 823 |
| landslide at hour 49.4, roll call at 54 | 62 | 45.0 | 70.6 | 106.8 | 431 | 52 | 799 | 846 |
| Hintereisferner, 20% loss and five faults | 52 | 61.7 | 100.6 | 178.5 | 471 | 57 | 743 | 802 |
| Baltoro | 50 | 46.8 | 85.2 | 310.6 | 60 | 43 | 812 | 833 |
| Kesselwandferner | 50 | 41.5 | 69.5 | 112.0 | 59 | 45 | 753 | 827 |
| grey links | 50 | 38.3 | 69.6 | 97.5 | 59 | 45 | 717 | 815 |
| every link at a half | 50 | 133.7 | 113.5 | 229.1 | 39 | 45 | 742 | 819 |
| a few busy motes | 50 | 39.8 | 65.4 | 95.4 | 59 | 45 | 709 | 821 |
| a week | 168 | 43.7 | 68.2 | 93.5 | 59 | 47 | 714 | 816 |
| 30,000 motes | 6 | 43.7 | 71.5 | 171.6 | 60 | 36 | 766 | 837 |

The calm season's worst shape is close to the aim of 750, and is not bounded by it: the bound is 906. Earlier commits gave 724 to 747.

At 9382ec3 the calm season's busiest 1% were at 93.4, and the landslide's at 101.8. Three seeds from before the last mends average 94.6 against 95.0 at caafbcb, so the first
difference is chance. The landslide was run on one seed only; it now also pays for repeated invitations until its roll call.

**The week** had 14 flights, and motes died throughout. Its fifth day used to cost 141, for [a reason now mended](dear-hours.md).

| day | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
| --- | --: | --: | --: | --: | --: | --: | --: |
| mean mJ | 66 | 73 | 70 | 66 | 67 | 69 | 65 |
| busiest 1% of that day | 102 | 112 | 108 | 98 | 102 | 105 | 99 |

## A test whose expectation was changed
`test_a_roll_call_outlasts_a_kill_and_lets_sealing_resume` first expected `complete` after a kill of the whole mesh and a resume. It now
expects that before the kill, and `unconfirmed` after. The change was reviewed afterwards. The first form was never
committed, so it was judged from [its description](live.md).

- **The first form was wrong.** `complete` is owed only when a quorum of `current` motes answers. After any boot a mote is `behind` until fresh
  evidence shows that it lacks nothing, which may take until the lost hours leave the window. When all boot at once there is no such
  evidence: a rollback of them all looks the same, and there `complete` could be false.
- **What is owed is still demanded.** Motes that only crashed count towards a quorum even while `behind`. The test's `frostline check` holds
  them to that: it decoded 9 quorums over the three flights, and in the last two all 60 motes were `behind`.
- **The new form was not quite as strict.** The first also demanded that verdicts recover, and the new one would pass if they never did.
  `tests/mote/test_blackout.py` now demands it, in the simulator: `complete`, then `unconfirmed`, then `complete` once the blackout has left
  the window, each from a bare quorum with every sealed reading exact. The live test now also compares the payloads. Both passed as first written.

The cost stays: after a resume, hours are `unconfirmed` for 48 survey hours. A live mesh has not been watched to the end of those.

## Changes made after a test failed
Each was reviewed afterwards, apart from the change, against the rule that a failing fault test is met by fixing the system.

**The default pace was made to wait for starved processes** (2a76c3b, b0d9cb2). *Right for the runner, but it loosened the tests' timing.*

- `frostline run` owes a pace that the machine can hold. The first one let motes stall for minutes with no row in `faults.csv`, and promise 7 then
  took them for up. Limits, seeds, faults and traffic were not touched, and a fixed pace never waits.
- But every run on processes uses that pace, so their delays fell from tens of seconds to about three, and no test took over the long ones.
- It could hide a breach, and it did soften one: the mote slowed its rounds far more than delays required. That is now mended in the mote
  ([tempo.md](tempo.md)). It also hides a mote that computes for too long, since the clock waits for that too.
- **Restored**, in a form that replays: `tests/mote/test_lateness.py` demands all seven promises under faults with waits of up to 20 s, the first
  pace's leash, and all but the seventh with waits of 2 minutes. Played once each at the first pace, `landslide`, `silence` and `amnesia` kept their
  deadlines, ledgers and budgets; their flights were not checked. **`ribbon` and `heavy-churn` still breach promise 7 at that pace.**

**The power-cut test stopped demanding two reclaims, a pledge and a roll call of the 10% chip** (0500e14). *A loosening, against the rule.* Without
them, what must survive a cut could be checked on a chip that had pledged nothing. **Restored** word for word in 4c3cb93, and it passes. The season
was also lengthened after a failure (e74eca4). That stands: it cuts the power at all the same operations, and at more.

**The audit from the documents, after its first run** ([outside-audit.md](outside-audit.md)). Only the later form was committed, so the first was judged from its logs.

- *Ports: the check was wrong.* Host 2 found its UDP port busy and never started. No demand changed.
- *The reboot deadline: stricter.* It adds a way to fail, and the breach still showed in run 2.
- *Answers copied back: the check was wrong, but its replacement was weaker.* `merge` already left out, aloud, flights whose answers lay
  elsewhere, and no seal rests on a flight's files. But no merge of the disks as they really were was judged any longer. **Restored:** one now comes first.
  It must give the same ledger, faults and meters, and lack and name just the lost flights. On run 2's disks it does: 4 of 7. The season was not played again.

**Two tests of flights.** Their first forms were never committed.

- *The wrong clock: the test was wrong.* Neighbours set a clock that is 5 hours out within a second, so the drone rightly saw no error. Cut off, the
  mote can be set only by the drone, and both values are still held to a second.
- *The next flight: sound, with a gap.* The sum of rank is exact, but old codewords pulled again add no rank, and up to 158 would have passed where 55
  are needed. **Tightened** to a tenth over the rank.

**`test_blackout.py` and the live test's payloads** only add demands, and close the gap that they were written for.

**Every other edit** to tests and checkers from 77f21ab to 84c0491 was read. Two had loosened something, neither after a failure that is on record:

- 5d8b633 put a count of frames in the place of promise 7 with half of all frames lost. **Restored** word for word beside it, and it passes.
- 244e72b capped the adversary at 200 swaps, which weakened it above 3,000 motes. **Restored.** Blind sets measured at such sizes in between come
  from the weaker search. At 30,000 motes a made-up batch takes 0.09 s a swap, so a flight's deep search takes 25 CPU-minutes or more.

With one stripe, the checkers' changes for stripes demand what they did before. With several, a quorum picked by stripe need not be `complete`, as the promise
says. The torture's draws for seeds 1 to 50, with all five grounds, are byte for byte those of 77f21ab.

**The drone flies on when its keeper dies** failed once, on two starved cores: the first keeper had flown both flights before the test's kill landed, so
none was left for the others. Later flights now wait for the kill. *The test was wrong, and the new one is as strict:* it fails if no other keeper steps in, and passes with the kill 20 s late.

**Four gaps in the checker** were closed, not after a failure. Torture seeds 1 to 120 pass with all four, and against the old checker no backlog's deadline
is later and no mote stops counting.

- *A reading lost long ago lengthened a backlog's wait: right.* In 15 seeds, 1,033 deadlines come sooner and 869 are new. Mended to go by the window and
  not by the mote's report of expiry, or a reading expired too early would have been let off.
- *A neck excused a delay for ever: right, and it found a breach* ([necks.md](necks.md)). The promise names no time after a neck. The 6 hours or more that are
  given exceed what stopping the clock while the neck binds would give. A reading without a clear way since its offer is still excused for good.
- *A wipe, rollback or write-off excused a mote for ever: right.* 37 more answers count, in 10 of 824 flights. One test's flight now finds its motes
  `behind`, since it had pinned the gap. It demands what it did, and its old flight is kept beside it, with the excuses that remain.
- *Beyond 3,000 motes one seal was enough: right, but it asked too much.* One stuck reading was a breach, where smaller surveys may have 1% late, and other
  protocols were held to the second tier's silence. Both are mended. A calm run of 3,100 motes passes.
- *Those mends were read in their turn.* Against the old checker they excuse no more delays, put off no deadline and count no fewer motes. In an hour of
  more than k offers the share owed is taken of more readings, so a count of late ones can move either way there.

**With stripes, a mote had to copy batches that had failed.** Torture seed 3 at 6,000 motes called nine motes not refilled. *The checker was wrong.*

- Each of the nine holds every sealed batch of its stripe, 123 or 129. They lack only batches that no holder calls sealed, whose readings sealed in
  others. No promise rests on those, and with one stripe a mote that held the sealed batch was never asked for them.
- *The replacement had a gap:* the holders' word that a batch failed was enough, if another stripe had any trace of its readings. **Tightened** in the review:
  that other batch must be called sealed, and be on some mote of every quorum of its stripe. Seed 3 passes this check, with the same 43 refills at its last flight.
- With one stripe it demands just what it did. With three, `tests/audit/test_catching_up.py` has it catch motes that do not refill.

## A second reading of tests changed for the settings, the sleeping radio and the small board
It was made after these changes, and apart from them. A bug was planted wherever reading did not settle the matter. Four changes had weakened a test, and each is mended.

**The sum of 64 KB** (`tests/support/ram_tables.py`). *Each recount is honest, but the sum now describes a port that is tighter than the Python.* The limit never moved.

| recount | verdict |
| --- | --- |
| de3934a: half of a child's report shares its room with the vote | Sound. Since e2c98c1 the tests hold the mote to it. |
| 0927dab: a long frame that waits in `rendezvous` takes 32 bits, since it can be made again | Sound where it was tried. With 300 motes, 30% loss and a crash, all 19,587 coded frames left while their batch was open and owed, and all 9,420 fragments while their readings were held. No test holds the mote to it. Kept whole, such frames would take about 20 KB. |
| 3dfb20d: a reading's time takes 18 bits, not 30 | Sound. A settled reading is forgotten after a window and a pending one expires, and the whole time is in its record. |
| 3dfb20d: an outcome's address is only its block | Sound. The store only ever asks whether it lies in a block. |
| 3dfb20d: a codeword's address is only its block | Possible, but **the mote does not work so**: it reads by the whole address. With whole addresses the sum would be about 68,500 bytes. [The page for a port](../docs/porting.md#the-whole-mote-under-micropython) states the assumption. |
| 3dfb20d: small tables are listed, where 3,072 bytes were allowed | Stricter for those listed. But **the walk stopped limiting 13 containers**, which count as columns of other tables, and any list within an entry. 200 entries planted in three of them passed, where the old limit was 192. **Restored**, at the caps that the sum assumes. |
| 272c617: the tables of grafts | It only adds. |

`test_budgets.py` only gained cases. Of 154 accepted settings on each radio, the fullest takes 65,361 of 65,536 bytes: 300 motes with a window of 168 hours, on `rendezvous`.

| other change | verdict |
| --- | --- |
| `test_settings`: the new sum (3dfb20d) | The same settings and limit. It summed the ideal radio alone, and now sums both. |
| `test_rendezvous`: small tables in a crowd (3dfb20d) | It only adds a demand. |
| `test_rendezvous`: a mote that reboots again and again (613b2b1) | The same faults and limit. With hints the mote no longer spends a quarter of its budget, so a second case makes it search, and demands that. Stricter. |
| `test_provision`: the shape among the settings (53b4809) | **Weaker.** It compared `with_shape` with itself, and passed when that was made to set `holders` to 1. **Restored**: all but the shape must be the survey's. |
| `OpenRequest(FORMAT, x)` in `test_drone_formats`, `test_serving`, `test_strangers`, `test_daemon` and the fuzzer of visits | As strict. The first three fail if an opening's MAC goes unchecked. `test_versions` has the other formats. |
| `quorum`: `test_seal_bound`, `test_planted_bugs`, `roots.py`, and `holders` in the checkers (543b06e, de2656d) | As strict. With 40 holders each rule is what it was, and motes that assume 40 or the default quorum are caught. |
| `quorum`: a `survey.toml` edited to a quorum of 2 need no longer be refused (de2656d) | **Weaker, and it hid a fault.** With that one edit, `decode` called 169 hours `complete` from five answers that gave 446 of 63,021 readings. The file now has `quorum_check`, and the case is **restored** word for word. A file without that key is still believed. |
| cc2420: drift in the checker's clocks, and the radio's time under promise 6 (66bded1) | Nothing changes on the ideal radio. The drift allowed is the model's 40 ppm. |
| cc2420: a mote that hears while off (77b5d3e) | The same bug, caught by a rule that judges each frame. The old rule gained a case of its own. |
| cc2420: a clock that was set back (de82bbd) | Rightly replaced. The new test fails if the old alarm is put back. |
| cc2420: `test_run_command`, `test_pcap`, `test_plan`, `test_torture_radio` | The old cases still run on the ideal radio. A frame of no known kind is now called `Link`, and is still refused there. Each frail mote must die within an hour of its time, where only the median had to be near. |
| the three tests of the battery's warning, deleted (25a791d) | Right: each called an input that is gone. The breach of promise 7 that it mended is back, and [the promises](../docs/known-issues.md) say so. No test or torture has so many batteries end together. The commit also changes two margins of pacing, of which its message says nothing. |
| `test_a_far_step_…` (37d3d1f, 533c3db) | The first change dropped a demand, and the second brought it back as one of three cases. But it also added a guard that discards so large a step anyway, so the test passed when far steps were let into the rate. **Restored** by a fourth case, with a smaller far step. Four planted bugs now fail it. |
| `audit/knowledge.py`: a rollback to its own instant (6ed1835) | Right. No scenario may have `to` after `at`, so only rounding is affected, and there the checker raised an error. It had no test, and now has one that fails without it. |
| 159f5c6: `Peers` in three tests of `test_stability` | As strict. The one that counts codewords sends them through the real router. |
| 159f5c6: the torture's frail batteries on cc2420 | It changes that workload, but does not ease it. In seeds 3, 4 and 10 the same seven motes die, now within 0.02 hours of the drawn time, and before up to 0.13 early. The ideal radio's seeds are untouched. |

### Those mends, read in their turn
They had a review of their own. Two tests had lost demands, and one cap was claimed and not checked. Each is mended.

| change | verdict |
| --- | --- |
| `ram_tables.py`: columns, and lists within entries (9d906a1) | As strict. Their caps are now those that the sum assumes. One is above the old 192: `Participant._sent` may name all 960 own readings, and the sum has its bit for each. `Collector.forwarded` was listed as held to a cap, and was not, nor had it ever been. **Tightened** to the length that the sum assumes. |
| `test_budgets`: columns and lists that grow | It only adds, and each case plants its own bug. |
| `test_provision`: all but the shape must be the survey's | Stricter for the settings, but **any shape now passed**, where the test before wanted the right one. **Restored**: it demands both, and fails if provisioning changes the shape. |
| `test_a_far_step_…`: a fourth case | Stricter. It fails if a far step is let into the rate. |
| `test_rules`: a rollback to its own instant | It only adds, and fails without the checker's mend. |
| `test_settings`: the sum on both radios | Stricter, with the same settings and limit. A shape does not depend on the link layer. |
| `test_drone_formats`: an edited quorum (7042a90) | The old case is back word for word. The file fails if `quorum_check` is ignored. |
| `test_export` (9db2ff2, 3ccfd94) | One call follows a new name, with the same expected places. The rest only adds, and fails if a wrong outline is accepted. |
| `test_versions` (c9fe776) | As strict. A helper follows a new signature, and no demand changed. |
| the report's tests and `live/test_commands` (8dedaee, ad4bffc, 607fd7e) | They only add. The last scrolls the map into view, and demands the same words. |
| `report/browser.py`: `chromium` and `asked_for` | As strict for the report, and it now sees requests made under a `#` too. The live page's use of it would have passed with no request seen at all, and now demands the page's own. |
| `watch`: 60 to 64 and 40 to 48 motes in a round, for exact counts | A range is right, since no promise has every mote join, and the exact test had 36 survivors and could never pass. But it was **weaker**: a page that showed one mote too few passed it, and `test_run.py` too. **Tightened**: the row must give exactly the count in its root's own event, and 40, which cannot seal, is out of the range. That bug now fails it. |
| `watch`: a drawn image, for the legend's `0.5 m` (93358fe) | The legend had moved out of the chart, and its demand was dropped. **Restored**, beside the image. |

## Broken, and known
This list is of d994524. [The promises](../docs/known-issues.md) have the present one.

- **Promise 7 under heavy churn or on poor links, when round trips take a second and at times ten.** The default pace keeps clear of that, and
  there both of the independent check's hardest seasons pass ([tempo.md](tempo.md)).
- **An overloaded neck thrashes, and can hold readings back with its motes just short of the 1,350 frames** at which the checker excuses it
  ([necks.md](necks.md#an-overloaded-neck-thrashed)). Seen at ded4b7c, with 98.76% sealed in time, and once more during those trials. Both seasons have passed since, but the cause remains.
- **A roll call that leaves 40 members or fewer stops sealing** until the next. Seen on 50 motes.
- **Promises 2 and 6 after a whole region is rolled back**, in the two corners of [the promises](../docs/promises.md#what-safety-assumes). One torture
  seed reached that of promise 6 at 3fd3ded; rationing `Join`s narrowed it, and no run since has shown either. Mending them would break promise 7 after a plain crash ([poor-links.md](poor-links.md)).

## Not reached
- **15 frames a mote-hour** ([spreading.md](spreading.md)).
- **15 s a survey hour in plain Python.** The simulator takes 11 with the compiled mote, and 18 without ([simulator-speed.md](simulator-speed.md)).
