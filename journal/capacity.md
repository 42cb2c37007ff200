# How many readings an hour the radio carries

**The problem.** The settings were checked against the flash and the seal's arithmetic, and never against the radio. So 3,000 motes could be given k = 3,599, and with no fault 78% to 89% sealed in time.

**Measured** by a benchmark that has since become the `rate-K` seasons of `benchmarks.weathers`: the first reference basin, rough ground, the board's radio, k readings in every hour for 4.5 hours (5 for up to 600 motes), and no fault. One seed each, with the round of release 0.3.0.
Promise 7 asks for 99%. The last 90 minutes' readings are left out.

| motes | k | stripes | quorum | sealed in 90 min | most frames in 60 min |
| --: | --: | --: | --: | --: | --: |
| 100 | 300 | 1 | 50 | 100.0% | 922 |
| 200 | 700 | 1 | 100 | 100.0% | 1,039 |
| 300 | 1,199 | 1 | 180 | 100.0% | 1,397 |
| 600 | 1,199 | 1 | 300 | 100.0% | 1,320 |
| 1,000 | 1,199 | 1 | 700 | 100.0% | 973 |
| 3,000 | 1,000 | 1 | 920 | 100.0% | 1,457 |
| 3,000 | 1,199 | 1 | 920 | **98.7%** | 1,421 |
| 3,000 | 1,800 | 2 | 920 | 100.0% | 1,199 |
| 3,000 | 2,100 | 3 | 920 | 100.0% | 1,277 |
| 3,000 | 2,700 | 3 | 920 | **79.9%** | 1,390 |

The first guess was that one number would do. But 1,800 sealed in time where 1,199 did not, since each stripe's round has a tree of its own, and so other relays. There are two limits: one for a stripe, and one for the mesh.

## Options
| option | |
| --- | --- |
| work it out from the frames that a trunk needs | says that stripes add capacity without end. The rounds' own length binds first |
| refuse every k that takes stripes, up to 3,000 motes | refuses 1,800, which seals in time |
| simulate each survey as it is made | `plan` does, but `survey new` cannot take ten minutes |
| **the highest k that passed, as constants in `mote/settings.py`** | chosen. All three commands already ask there, and a survey that exists does not |

## Under the round of pages
The table above is the tree round's. A page's leader and trunk change at every turn, so stripes add nothing up to 3,000 motes, and one number does after all.
These are on the board and on rough ground, one seed each. The smaller basins ran for 4 hours with readings spread over each, and the largest for 3.6 with all sensors reading at once.

| motes | k | quorum | sealed in 90 min | most frames in 60 min |
| --: | --: | --: | --: | --: |
| 100 | 300 | 50 | 100.0% | 342 |
| 200 | 700 | 100 | 100.0% | 628 |
| 300 | 1,199 | 180 | 100.0% | 609 |
| 600 | 1,500 | 300 | 100.0% | 717 |
| 1,000 | 2,400 | 700 | 100.0% | 1,003 |
| 3,000 | 2,400 | 920 | 99.7% | |
| 3,000 | 3,200 | 920 | **77% to 90%** | |

The limit is 2,100, which leaves a margin and accepts every k that 0.3.0 did. A low quorum lowers it, by the tree round's rule, which was not measured again. Harsh ground carries less, and only `plan` can tell that.

Large surveys lose. On the ideal radio 20,000 motes at k = 5,333 keep up for 45 minutes, and then the relays' budgets hold them to about 3,300 an hour. The tree round carried all of it. So their limit is now 3,200, from 12,000 motes up.

## Left open
- One seed and a few hours are a small sample. At k = 800, one seed in three missed 99% over 50 hours, so the limit has no margin.
- A quorum below 920 costs more frames, and was not tried at 3,000 motes.
- Over 3,000 motes nothing was run on rough ground. The limit there is that of the runs on open ground and the ideal radio, with k in proportion.
  Since 3,000 motes on rough ground fail at 2,700, that is probably too kind from about 8,000 motes.
- `scenarios/neck.toml` had a k of 3,200, which is refused at 6,400 motes. It now has 1,800, still more than its neck passed, and has not been run again.
