# Upgrades, old bugs, the model and the fuzzers, before 0.6.0

## The problem
The upgrade of 0.5.0's real daemons had never finished, and the whole model and the fuzzers had not been run since the round last changed.
These checks shared 32 cores with other work, at a load of 25 to 90 and of over 400 for some minutes. That matters to whatever keeps real time, and it is why some did not run.
The source was frozen at 7d72cde1. Later mends were in none of these runs, except as [said below](#the-fuzzers).

| check | commit | result |
| --- | --- | --- |
| upgrades from 0.5.0 and 0.2.0, all four ways | 7d72cde1 | no breach, with 435 and 174 readings |
| upgrades from 0.4.0 and 0.3.0, all four ways | the source as it moved from 3d242448 towards 7d72cde1 | no breach, with 435 readings each |
| the same two, only `with-kills` | 7d72cde1 | no breach, with 75 readings each |
| the commands of 0.5.0's manual | 3d242448 | [all work, and one loop needs a step](#the-manual-of-050) |
| the scripts of earlier bugs | 3d242448 to 7d72cde1 | [none of those played showed a bug that had come back](#the-scripts-of-earlier-bugs) |
| `make model` | 3d242448, and the model has not changed since | all 179 searches ended as they should, in 38 minutes of one core. In 56 the rules hold, and 123 found the breach, goal or limit that they should |
| the fuzzers, for about 12 minutes | 7d72cde1 | [one crash, now mended](#the-fuzzers) |
| `make devices` | | **not run,** with two cores or eight. Eight were not free until too late, and two [are known to starve](bugs/k8-emulated-devices.md) |

## A mesh of two releases
The upgrade in turn decoded only at its end, when the mesh was whole again and could have repaired a false seal. So the check has a fourth way, `while-mixed`.
It stops the mesh at three mixtures, and two bare quorums must decode every sealed reading from the flashes just as they are. Every release gave the same pattern:

| motes upgraded, of 15 | of 6, from 0.2.0 | who sealed a new reading within four hours |
| --: | --: | --- |
| 2 | 1 | 13, or 5: as many as were old |
| 7 | 3 | nobody |
| 13 | 5 | 13, or 5: as many as were new |

The way `with-kills` kills each program up to a tenth of a second after its first write, the archive's six times and each mote's three times. It does not record how far each had got. `tests/upgrade/test_power_cuts.py` cuts a flash's rewrite at every write.

## The manual of 0.5.0
Every block of shell and Python in its pages was run against today's program, with 0.5.0's scenarios and examples. UDP stood in for `wpan:`.
The blocks for systemd, `iwpan`, Prometheus, MicroPython and many hosts were not run. Of 0.5.0's commands and options only `mote --moved-to` is gone, and [the guide](../docs/upgrading.md) had that step.

- The manual waits for a daemon with `until frostline sensor status`. That never ends on a mote whose readings have waited three hours, since the command now exits with 1 there. The guide now gives the step.
- Two commands were refused because of the inputs that were made up for them: a layout with a wrong header, and `--recover` while `archives.txt` still named the lost archive. Release 0.5.0 has both refusals too. They were not run again.

## The scripts of earlier bugs
Each drives the unchanged programs from outside. Each was played on the newest source of the time. One that had already held was not played again on the last.
A90 held at its second try, after its set-up had failed at the load of 400.

| scripts of the bugs of | all | hold as they are | hold once adapted | no verdict | not played | of those that hold, played on 7d72cde1 |
| --- | --: | --: | --: | --: | --: | --: |
| 0.5.0 | 12 | 12 | 0 | 0 | 0 | 1 |
| 0.4.0 | 114 | 85 | 5 | 1 | 23 | 24 |
| earlier releases | 115 | 60 | 19 | 3 | 33 | 28 |

Every script of the first rank, which is a loss or a wrong answer, was played. Copies were adapted where the contract has changed, and nobody else has read them.

| what changed | how the history was told again |
| --- | --- |
| `watch` wants a token | with `--no-token` |
| No reading expires, and a source whose readings are held does not fill | the script waits until a fetched reading is erased, or cuts the source off and gives it more rows |
| Writes are shorter than a block | a mote is caught at any write to a block of shares |
| Nothing is confirmed before a first flight | those hours are not judged, or the script flies first and waits for a window |
| A daemon that was held up refuses an undated offer | that refusal is accepted, and offers with `uptime_s` must be dated right |
| The co-processor's protocol, the names of sorties, `--newest-archive` and a warning's words | today's are used |
| A roll call ends otherwise | two sorties leave the new roster on one mote alone |
| A mote refuses a burst that it once let expire | the readings are offered at the survey's rate |

These have no verdict:

- **Twenty daemons in one room, at a speed of 250, sealed nothing** in three tries, so the script of a short batch never reached its trigger. Children gave their parents up and the frames ran out. Release 0.5.0 did the same beside it, at a load of 80, so this counts under [S11](bugs/s11-a-page-closed-too-soon.md). It was not tried on an idle machine.
- The script of many boots fitted 468 of its 1,500 into its time, with no reading called missing. The copy under test had no cached bytecode, which made a daemon's start over three times as dear.
- Two scripts of A14 expect new motes to be `current`, which they have not been since 0.4.0. Their adapted copies were not played.

Two more said that their bug showed, only because nothing is confirmed before a first flight. Both hold once adapted.

**A question that is now closed.** [Last time](recorded-changes.md#the-scripts-of-earlier-bugs) a reading that was offered 30 ms before a crash did not come home, and its ledger was not kept. That happened again, and the ledger has the outcome `unknown`: the mote never answered, so nothing was owed. With 300 ms the script holds.

**A wrong guess.** A full mote seemed to call erased readings `pending`. The socket's reply does say that, with `"erased": true` beside it, [as documented](../docs/formats.md). It is the client that makes `fetched` of the two.

## The fuzzers
They began at seed 601, and fell far short of the million cases each of `make fuzz`.

| fuzzers | cases each | result on 7d72cde1 |
| --- | --: | --- |
| frames, flash, lost-blocks, answers, visits, coprocessor, csl | 20,000 | clean |
| refills, requests | 5,000 | clean |
| former-flash; archives | 500; 100 | clean |
| streams; full-flash | | a crash, at cases 686 and 58 |

Both crashes had one cause. A reading's record of two bytes or fewer, with a sound checksum, raised `IndexError` when the mote asked whether it was urgent. Such a record now counts as not urgent.
Only damage that keeps the checksum makes one. The tests' short runs use seed 1, which has no such case, so `tests/fuzz/test_fuzzers.py` now has this one too.
With the mend, case 686 passes, and so do 100 cases of full-flash. A run of 5,000 cases of streams was stopped after some six minutes, with no failure by then.
