# Release 0.6.0, checked from outside

[The last check](recorded-changes.md) left one breach untraced, and had never met the code of the top rate. This one aims at that code, at quiet rounds, scouts and channels, and at newcomers that replace a reading's holders.
It records what the clients of real daemons send and get back under faults, and judges that record against [the promises](../checks/promises.md), to which it adds C51 to C56, G14, X32 and P14.
Whoever made it wrote none of the round, the store or the drone, but proposed two of the three mends below, which others read.

**No reading that a promise covers was lost, no value was wrong, and no hour was falsely `complete`.**

## How to reach the top rate with 30 daemons
The top rates are accepted only for 3,000 motes, but their code does not ask how many motes there are. A survey is *busy* if k fills a page in under 15 minutes, and shares are *lean* if the quorum has enough votes to spare.
With 30 motes, a quorum of 20 and k = 1,000, a page has 150 readings and fills in 8 minutes, and a batch costs each mote 44 bytes where the usual code takes 54. The benches of the last check had a lower quorum for their size, so each share was a whole symbol.

None of that shows from outside. So `--witness` starts each daemon through `checks/witness.py`, which logs each use of a mechanism and changes nothing else. The other options were to parse frames and flashes, which would need the vault's own parsers and cannot see a co-processor's channels, or to measure coverage, which slows a daemon too much for a fast clock.

| mechanism | times reached | in history |
| --- | --: | --- |
| a page with lean shares | 330 | 5, 6, 7 |
| a page that is nine tenths full | 20 | 6 |
| a source counts what it holds back | 1,979 | 6, 7 |
| a quiet round | 107 | 3, 4, 5, 7 |
| a scout finds a way | 758 | 3 to 7 |
| a link picks a channel other than the first | 561 | 4, 6 |
| a census finds that holders were replaced | 58 | 3, 7 |
| readings go again for a gateway | 287 | 5, 7 |

## The aimed histories
The machine had 32 cores and a load of 25 to 100, which for some minutes was far higher. Each history was played once, but for the replay of a mend. `make history-rounds` plays 3, 5 and 6.

| | commit | motes, quorum, k | radio | what happened | readings | faults | breaches |
| --: | --- | --- | --- | --- | --: | --: | --- |
| 1 | 3d242448 | 8, 4, 16 → 26 | UDP | the last of `make history` | 1,221 | 21 | |
| 2 | 3d242448 | 30, 20, 1,000 | UDP | a grid at 95% of its highest rate, with no witness | 20,636 | 13 | S27 |
| 3 | 3d242448 | 17, 5, 40 | UDP | newcomers replace the holders six times | 1,491 | 31 | |
| 4 | 3d242448 | 10, 5, 60 | co-processors | lines are cut, and the emulator is killed | 1,240 | 16 | D29, D45 |
| 5 | 3d242448 | 30, 20, 900 → 1,500 | UDP | a grid with two gateways, flickering links and a change of settings | 24,394 | 12 | G4, G5, C16 |
| 6 | 3d242448 | 30, 20, 1,000 | co-processors | leaders and relays are killed at 95% of the highest rate | 15,309 | 9 | |
| 7 | 7cddcff5 | as 5 | UDP | the same seed, after the mend | 24,008 | 11 | |

## What they found
| finding | cause | now |
| --- | --- | --- |
| **Almost no page reached a gateway for three hours** (G4, G5), while a flight had raised k past 1,200 for only some motes. The readings sealed, and came home late or by a flight | A mote with the higher rate waits for the whole page only if its parent has chosen it, and a parent with the lower rate never chose | Mended in 7cddcff5, with a test. History 7 then kept G4 in all 19,747 cases |
| **A mote said `nothing seals` just after a restart** (S27), though its fresh readings had sealed an hour before | The time of the last seal was only in RAM, and a busy mote often has one old reading | Mended in aef2264b: a sealed reading on the flash that is under three hours old shows a seal since |
| **A mote that was `current` turned `behind` in a flight of sorties** (C16). This is the last check's untraced breach | A flight marks a mote `behind` until it concludes. A later sortie read that mark, and the first sortie's time, as what the flight before had found. So a boot that was long cleared was judged again, by too few motes | Mended in 82140c92. History 1 did not meet it, since timing decides which motes a sortie meets. Reading the code found it, and six motes in `tests/drone/test_cleared_boots.py` show it |
| A mote was `behind` for longer than C16 allowed, in history 5 | The rule was wrong. It dated a longer window by a flight's last sortie, and the promise (D16) by its first take-off | The rule is [corrected](replaced-tests/fifth-reading.md) |
| One reading was dated 2 minutes late (D45), and one mote was called silent (D29), in history 4 | Both motes' lines were cut while the emulator lagged or was down, so they went by the system's clock. By that clock the reading's time was right. The other mote's clock stepped back 273 s when its line returned | A limit of the emulated bench. No rule was eased |

**A wrong guess.** The last check took the third finding for a rest of [an earlier fault](bugs/late-record-of-a-visit.md), and suspected the longer window. That window only kept the old boot in view.

## On the last change of the mote, the daemon and the drone
These ran on 7d72cde1. Most ran beside the whole test suite, at a load of 35 to 80. **`make history` passed, and `make history-landslides` did not.**

| | target | motes, quorum, k | radio | readings | faults | breaches |
| --: | --- | --- | --- | --: | --: | --- |
| 8 | `history` | 8, 4, 24 | UDP | 964 | 14 | |
| 9 | `history` | 6, 3, 24 | co-processors | 945 | 12 | |
| 10 | `history` | 15, 10, 30 | UDP | 1,112 | 9 | |
| 11 | `history` | 8, 4, 16 → 26 | UDP | 1,222 | 21 | |
| 12 | `history-landslides` | 24, 10, 300 | UDP | 8,699 | 15 | S27 once, C16 once |
| 13 | `history-landslides` | 24, 10, 200 | UDP | 9,105 | 24 | C13, C14, H5 and G5 for over 1,000 readings each, G8 five times, S27 twice |
| 14 | `history-landslides` | 8, 4, 60 | co-processors | 1,164 | 7 | |
| 15 | 13 again, as a diagnosis | 24, 10, 200 | UDP | 7,496 | 22 | G8 once, S27 four times |

- **Late seals in history 13.** From hour 31 on its daemons were starved: they stalled about 200 times an hour, and one flight took five survey hours. The same offers and faults, played in the simulator, kept every promise, with all seals in time. History 15 had no late seal either. So this looks like [S11](../docs/known-issues.md#seals-are-late), but history 13 stands as failed.
  Some of its held readings that were erased may also be cases of S30. They were not told apart.
- **`nothing seals` was not said** just after a rollback (12) or an outage of nine hours (15). That is the open bug M60. In history 13 two motes said `the mesh cannot keep up` in its place.
- **False alarms (G8).** Three came while the daemons of history 13 were starved. One `cut_off` came as the office woke from a pause of three hours. In history 15 one came while a gateway was cut off, and named motes that the other gateway should have reached. Those two are among [the suspects](../checks/suspects.md).
- **A mote turned from `current` to `behind` (C16)** in history 12. It had been killed in mid-round during the landslide, and the pages of that time sealed late between the two flights. It probably lacked one of them, next to its boot. That was not shown, and is among the suspects.

## The black-box suite
**24 of its 27 seasons were played, and all kept every promise,** in 566,170 cases. All 441 mutations were caught. No season had to be told again under the changed contract.
There was no time to play the suite whole on one commit, and so none for its test that each rule meets a case in some season.

| commit | seasons |
| --- | --- |
| 3d242448, before the release's mends | `daemons`, `daemons-mishaps`, `daemons-planted`, `window`, `amnesia`, `winter`, `slide`, `hosts`, `grounded`, `falling`, `flood`, `ribbon`, `ribbon-processes`, `heavy-churn`, `light-churn`, `fog` |
| 7d72cde1 | `rejoin` |
| 99f74802, which differs from that in the testbed's channel | `asleep`, `signals`, `neck`, `loop`, `clocks`, `blocks`, `blackout` |
| **not played** | `landslide`, `silence`, `heavy-churn-processes`, each of which takes hundreds of processes |

Most of a large season's time went into the search for blind sets, since thin shares have some 200 coefficients. It now compares eight columns before it compares whole rows, which is 3.5 times as fast and finds the same sets.

## Not tried
- More than 30 daemons in a history, so neither the code for rounds that overlap nor the 27 slices of 3,000 motes were reached.
- Faults of gateways at over 1,200 readings an hour. Histories 5 and 7 were offered 1,425 an hour only for their last eight hours, which were mostly calm.
- Channels whose gains change, and a gateway on co-processors.
- All that [the last check](recorded-changes.md#not-tried) did not try, but for the busy survey.
