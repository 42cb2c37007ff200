# Where seals are still late

All of these are simulated runs of commit 98699090, each played once. None broke promises 1 to 6. What is late is [S1, S5 and S8](../docs/known-issues.md).

## The weathers
3,000 motes on the board and rough ground, seed 801 ([the weathers](../docs/results.md#bad-weather)). The figures before are those that were known when c4ef9a75 was tested. Harsh ground had no run.

| weather | promise 7, before | now | busiest 1%, mJ an hour |
| --- | --- | --- | --: |
| fair |  | kept | 137 |
| blackout |  | kept | 181 |
| deaths |  | kept | 208 |
| reboots |  | kept | 216 |
| burst |  | kept | 168 |
| fading |  | kept | 214 |
| snow |  | kept | 256 |
| squall |  | kept | 147 |
| landslide | kept | kept | 292 |
| crew | **98.10%** | kept | 378 |
| fog |  | kept | 269 |
| flicker | **82.72%** | **79.6% in time** | 281 |

## Torture seeds that nobody had looked at
| options | seeds | late on the board | late on the cc2420 |
| --- | --- | --- | --- |
| `--aimed --upkeep` | 921001 to 921030 | none | 921030 |
| `--aimed --clocks` | 922001 to 922030 | 922018 | 922018 |
| `--aimed --settings --ground shadowed` | 923001 to 923030 | none | none |
| `--settings --ground shadowed` | 924001 to 924011 | none | 924001 |

In 922018 over half of the roster is dead or wiped, so [readings wait for a flight](bugs/m5-wiped-mote-seals-under-closed-roster.md), on any radio. In 921030, a loaded strip, and 924001, necks on harsh ground, most rounds that could seal end `relay_budget`.
Of the three seeds that were late before, 902027 is in time. 903011 and 904006 are in time on the board, and still late on the cc2420. In the first, 76 of 110 clocks jump every 18 minutes. The second is overloaded.

## What the documents had admitted
| case | what was measured | verdict |
| --- | --- | --- |
| a relay dies while collecting, and the round aborts | that case of `test_a_round_outlives_a_relay` passed on both radios with seeds 2 to 4 | not seen again, and not mended at its cause |
| the fault tests on other seeds | 22 cases of `csl/test_aimed`, seeds 2 to 4: one of 66 failed, in which no graft followed a relay's death while disseminating, on the board. It was not traced | still open, under S5 |
| a staggered switch-on, and a storm of reboots | `crew` and `reboots` above | as that table says |
| fast fading on the radio that is always on | not run again | still open, under S5 |
| necks | 924001 above | still late on the cc2420 |
| no graft for the root, and much faster churn | not run again | still open, under S5 |
| small surveys | with 52 of 100 dead at k = 72, nothing sealed. With 36 of 48 left and 40 holders, nothing sealed either | the first is [S8](bugs/s8-half-are-silent.md). The second is not owed, since promise 1 forbids a seal |
| stripes | 3,000 motes at k = 1,200, always on, with 30% dead, which is nearly two thirds of a quorum: all 2,883 owed readings sealed within 3 hours | kept, in that one run |

## The small cases that the tests play
These are runs from just before release 0.3.0, on the cc2420. Both are expected to fail in `tests/known/test_sealing.py`.

- **Bad weather.** With 100 motes, and each link dead 40% of the time in spells of a minute, 77% sealed within 90 minutes. With 64 motes all was in time.
- **A partition.** With 24 motes on links that lose 40%, parted for 25 hours, 98.4% did. With no partition, or with one of 48 hours, the promise was kept, and so it now is in seed 61 of `--aimed --wear`, though nothing was mended for it.
