# Recorded histories of the new promises

Promises 3, 4 and 7 changed after 0.3.0, and [the recorded history](../checks/README.md#a-recorded-history) had no rule for most of what was new. Its default bench of 8 motes hardly codes a batch, its load is even, and only a restart could strike all motes.
This check was made apart from the mends, from the promises and the manual. The code was read only to trace two breaches.

## The rules
[The list](../checks/promises.md) gained C32 to C37, S22 to S24, D29 to D35 and X23. C32, S22, D24 and D29 to D33 have 16 named cases in `checks/history/rules/`.

| promise | what is held against the record | why so |
| --- | --- | --- |
| a source gives all that it keeps | after a calm visit, each of its readings is in the export, of any age or fate | a loss of flash excuses it. So do over 960 readings or a flash that may be full, unless the reading is still pending |
| silences and refusals | each missing reading, refusal and untaken offer lies in a stretch that `missing.csv` names, and the counts are right | an archive that called all time silent would pass, so a sound source must not be silent |
| a true deadline | it is at most a window after the seal of any reading that is not home | a flash outlasts its window, so waiting for a loss would seldom show a false one. A deadline that never moved would pass, so a flight over all must move it |
| a verdict between flights | the hours between two flights over all are complete, also after restarts in turn | the older rule owed a verdict only to a `current` quorum, and after most faults there is none |
| one id, one board | a folder that is started on another radio exits, accepts nothing and writes nothing | |

`--mutate` spoils a clean record in 37 ways, 16 of them new. On run 10 all were caught. On run 2 four of the older ones were missed, since that record has no `current` quorum.

## Every run
Each has 15 daemons, a quorum of 10, 8 holders and k = 30. From run 3 on, the nth mote takes readings as n to the power of −1.2. The machine's other load was 20 to 40 on 32 cores.
"All" and "in turn" are faults of every mote. Only the faults that were drawn are listed.

| run | commit | seed | protocol, radio | faults | hours | readings | sealed | flights | result |
| --: | --- | --: | --- | --- | --: | --: | --: | --: | --- |
| 1 | 57245219 | 4101 | default, UDP | 12 of ten kinds | 37 | 958 | 929 | 8 | clean by the older rules. **D24** once by the new |
| 2 | 57245219 | 4102 | default, co-processor | two restarts of all | 23 | 484 | 478 | 6 | clean |
| 3 | b3d10f0b | 4103 | default, UDP | all paused, cut, wiped and rolled back; moves; uploads | 53 | 3,277 | 2,269 | 12 | **S14** 68 times |
| 4 | e0c2c2d0 | 4104 | default, UDP | killed and paused in turn; a copy; no `uptime_s` | 63 | 1,625 | 1,608 | 15 | **D29, D30** for 75 offers |
| 5 | e0c2c2d0 | 4105 | default, co-processor | pauses, wipes, a cut, kills; an upload | 37 | 1,303 | 1,295 | 8 | clean |
| 6 | 9cfb49b3 | 4106 | thin, UDP | 17 of nine kinds; an upload | 44 | 3,642 | 2,720 | 10 | clean at first. **D32** once that rule was made stricter |
| 7 | 3943fb78 | 4107 | default, UDP | killed in turn, four times round | 74 | 1,921 | 1,918 | 7 | clean. It lost 4 hours' verdicts where no rule owed them |
| 8 | 3943fb78 | 4108 | default, UDP, a grid | cut in turn; damage, clocks, a rollback | 73 | 1,998 | 1,951 | 12 | clean |
| 9 | 40b8c6a1 | 4106 | thin, UDP | as run 6, to trace it | 46 | 3,732 | 2,668 | 10 | **D29**, a silent source, once |
| 10 | 7b897782 | 4109 | thin, UDP | lossy links, a split, a cut, a pause | 32 | 865 | 850 | 6 | clean |
| 11 | 40b8c6a1 | 4110 | thin, co-processor | rollbacks, also of all; kills | 36 | 690 | 679 | 7 | clean |
| 12 | 6e15e7a7 | 4111 | default, UDP | 20 of nine kinds; an upload; no `uptime_s` | 57 | 1,782 | 1,049 | 16 | clean |
| 13 | 66dee865 | 4112 | thin, UDP | rolled back in turn, three times round | 70 | 1,837 | 1,795 | 5 | clean |
| 14 | 66dee865 | 4113 | default, co-processor | rollbacks, wipes, cuts, a pause, the emulator | 33 | 515 | 481 | 11 | clean |
| 15 | 66dee865 | 4114 | thin, UDP | 32 of eleven kinds | 53 | 1,331 | 1,243 | 13 | **D24** once |
| 16 | 8999f46b | 4115 | thin, UDP | wiped in turn, twice round | 41 | 1,024 | 952 | 7 | clean |
| 17 | 8999f46b | 4116 | thin, UDP | killed in turn | 26 | 657 | 631 | 3 | clean |
| 18 | 8999f46b | 4117 | default, UDP | killed in turn | 26 | 665 | 663 | 3 | **D33**: 17 hours have no verdict |
| 19 | 5de9199a | 1 | default, UDP | the third run of `make history`: all cut and wiped, and others | 45 | 1,110 | 1,039 | 9 | **C13**: 34 of 374 sealed late |
| 20 | 5f62009b | 4118 | thin, UDP | 14 of six kinds | 30 | 755 | 735 | 6 | **D29, D30** 51 times. Clean when judged by the right file |

No run had a wrong value, a false `complete`, or a sealed reading that a quorum owed and lacked.

| breach | cause | outcome |
| --- | --- | --- |
| run 4 | A frozen daemon dated its refusals by its waking, and the drone took the freeze for a late boot. `to_xarray` called an hour whole with 3 of 6 values, and a mean of 1.0 for 2.5 | mended in 876ebf74 and 7b897782. The first history now passes on both protocols |
| run 6 | Every new block of a thin mote's pages looked like a loss, so no hour was ever complete | 3943fb78 had just mended it, as the same flashes showed before and after. The rule had been waived by any roll call that missed a mote, and now needs only a quorum that was never missed |
| run 18 | A23: on the default protocol no two motes stayed up | open. Run 17 is the same history on thin shares |
| run 19 | S8: every mote was wiped at hour 16, and nothing sealed until the drone met them at hour 19 | open. The run's faults and seed stay, so `make history` can fail on it |
| run 20 | The export's `sources.csv` had become `missing.csv`, so the check read no account at all | the check now reads that file |
| run 3 | The sensors gave no `uptime_s`, and that commit refuses such offers after a short pause, as its manual says | the check was out of date. Such offers are now `--undated`, and are held to the manual's 50 s |
| run 9 | The daemon, with 1,500 readings waiting, was held up twice for over half a real second, and the archive said so | the rule was wrong. A source is not sound while its log has a gap of its clock |
| runs 1, 15 | A mote's flash had failed since the flight before. The drone kept the earlier deadline, and named that mote | the rule was wrong, since that deadline is true. It now allows just this, if no other mote is named |

## Histories written by hand
| mend | tried on daemons | result |
| --- | --- | --- |
| L1, A23, A26, A27 | a survey of 0.3.0 with 24 expired readings, an upload of 712 and a missed change of key was upgraded | all came home, and the verdicts up to three hours before its last flight stayed |
| L2 | a lone mote took 400 readings each window | **41 of 1,707 were lost with 136 KB free,** to the cap of 960. Open. Thin shares kept all of 2,400 |
| L3 | simulated: 16 motes, 5 neighbours, a route over three, flights every 50 hours | 1,996 of 1,996 sealed |
| L4 | the first flight met only motes that were rolled back, added, or set up again from their first images | true on the default protocol. **On thin shares wiped motes and first images put the deadline at hour 22.7 for 12.** Mended since, and tried again |
| W3 | the drone was paused over and over in each of 8 flights, while its motes took readings | nothing was missing outside a silence |
| A24, A27 | a restore with three of seven wiped, a rollback of all, and a recovery | the older verdicts lasted, and each flight moved the deadline |
| A26 | wiped, out of reach, retired and unknown motes, and a restore | only the mote that was named got the key |
| A28 | daemons of 0.2.0 were upgraded, and four rolled back to its roll call | no missed flight was claimed |
| M4 | copies on radios with another EUI-64, a local one and none | refused. **A folder that was copied before its first start, or made by `provision --again`, binds anew,** and the first of those sealed as that mote after a visit. A bound copy takes readings while its radio is missing. Open |
| M7 | nine kinds of `uptime_s`, and four pauses | dated by the offer, or refused |

The five reported histories of L1, L3, L4 and W8 each pass at 6e15e7a7, with and without their trigger. At 1463b16f both of W8 still failed.

## The repeat after the last mends
Since run 20 came the refill of thin shares, `ages.txt`, the drone's record of EUI-64s, `held_up`, quick repeats in a visit, and the store's runs. The bench and the uneven load are as above. The machine's load was 5 to 72 on 32 cores.
Runs 21 to 24 have `--undated --faults kill,term,pause,cut,lossy,wipe,rollback,blocks,clock,disk,copy,move`, and all but run 23 `--burst-every 25`.
Run 25 has `--hours 16 --faults kill,pause,cut,wipe,rollback,move` on one core, and run 26 `--undated --fault-every 1.5 --faults wipe,rollback,blocks,flip,pause,disk,clock`.

| run | commit | seed | protocol, radio | faults | hours | readings | sealed | flights | result |
| --: | --- | --: | --- | --- | --: | --: | --: | --: | --- |
| 21 | a35df0ad | 5201 | thin, UDP | copies, a move, kills, a wipe, a rollback | 67 | 3,727 | 1,744 | 10 | **stopped** before its last flight ended. The record so far is clean |
| 22 | a35df0ad | 5202 | default, UDP | 10 of six kinds | 60 | 2,281 | 1,706 | 7 | **stopped** likewise. The record so far is clean |
| 23 | 6b22e5a1 | 5203 | thin, UDP | 12 of seven kinds | 42 | 1,154 | 1,149 | 10 | clean |
| 24 | 6b22e5a1 | 5202 | default, UDP | as run 22 | 53 | 2,189 | 2,075 | 8 | clean |
| 25 | 6b22e5a1 | 5204 | thin, co-processor | cuts, wipes, rollbacks, a kill | 56 | 638 | 627 | 11 | **D29** twice |
| 26 | 6b22e5a1 | 5205 | thin, UDP | 20 of seven kinds | 46 | 1,194 | 1,172 | 10 | **D29** once, and **a daemon died** |

Runs 21 and 22 took more processor time than had been set aside, so in mid-run they were pinned to three cores, with the scripts below that were then running. That was a mistake: other work shared those cores, and no visit could finish.
They show nothing about the end of a history. Run 21 was not played again, so no thin run with uploads was finished.

| breach | cause | outcome |
| --- | --- | --- |
| D29 in runs 25, 26 | A clock was ahead, by 4.5 hours and by one, while its mote took a reading. The mote's open silence then began at that reading's stamp, which was after the mote's last visit. By the code, `_with_proof` in `drone/sources.py` cuts a proof from the silences up to its latest stamp. In run 25 the jump came from a cut line to a lagging emulator | **a real fault, open.** The three readings came home later. The history below loses some |
| the death in run 26 | Mote 6 was paused just as the shell that had begun the run exited, and got SIGHUP. A paused `sleep` that is begun in the same way does too | not the vault's fault. That mote was down from hour 11 |

### The five reported histories
| history | with its trigger | without |
| --- | --- | --- |
| L1, a35df0ad | passes: 12 of 12 came home. None expired, so it no longer reaches that case | passes |
| L3, 6b22e5a1 | passes: 1,696 of 1,696 sealed | passes |
| L4 | passes at a35df0ad | **its set-up failed** at a35df0ad, while pinned: the first flight ended at hour 51, for 41. Played once more at 6b22e5a1, it passed |
| W8, restarts, a35df0ad | passes | passes |
| W8, a landslide | **fails** at a35df0ad, pinned from about hour 68: hours 86 to 99 stayed `unconfirmed`, and four of them had been `complete`. All 2,004 earlier readings were home. Played once more at 6b22e5a1, not pinned, it passed with 2,374 | passes. It began at a35df0ad, and the checkout moved to 6b22e5a1 under it |

The four hours were the last before a flight, whose verdict does not yet last. The daemons stalled and the next flight was late, but why no quorum vouched was not traced.

### Histories written by hand
All are at 6b22e5a1, but for the first of M4 on the default protocol.

| mend | tried on daemons | result |
| --- | --- | --- |
| W3 | a mote's clock is 48 hours ahead for one reading. The mote is visited at hour 2.5, is cut off, takes five readings and dies | **on thin shares the five are lost unnamed:** their hour is `complete` with no silent source, and the silence begins at hour 49.27. Open. With a right clock, and on the default protocol, it begins at the visit |
| M4 | a folder that was copied before its first start takes 20 readings on a second board. The drone loses the link just after it has dismissed that board | **none of the 20 comes home, on either protocol.** The board exits and will not start, and no message says that it holds readings. The stretch is named as silent. `--moved-to` brings all 20, but is false if the first board runs on. Open. With a whole visit all 20 come home |
| M7 | 48 offers in six forms, through pauses of up to 400 survey seconds, at speed 300 on the default protocol and 900 on thin shares | each time 26 were accepted, at worst 43 s off, and 22 were `held_up`. A first try ended in an error of its own script |
| M15 | full lone motes, three of which restart with an `ages.txt` that is garbage, a directory or another mote's. The clocks are right | with a window of 6 hours, the first reading expired after 6.2 to 6.8, and on thin shares after 8.4 to 12.7. A first try never filled the motes, and showed nothing |

The default protocol was not run on co-processors this time, and no daemon had a clock that runs fast.

## Not tried
A29. A binding on co-processors or on a kernel's radio. The order of erasure (C33), readings whose source died while nothing sealed (C34), a month's window (C35), overload (C37), and the numbers of readings (D34) have no rule in the recorded history.
No run left a gap in a source's numbers. D29 takes only a silence as naming a missing reading, so it would call such a gap a breach.
