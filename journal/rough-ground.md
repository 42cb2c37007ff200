# Rough ground

[docs/stability.md](../docs/stability.md) describes what was built. Frames are a mote-hour's, and energy is in mJ a mote-hour. The basins of
3,000 motes came from a separate generator of the model that `shadowing` now implements, so `benchmarks/stability.py` draws other ones of the same grades.

## The problem
On shadowed links, with no fault at all, the mesh could stop sealing for good. Every round was logged, with the true delivery of each link on which a branch
was lost. Nearly all of those delivered 0.05 to 0.3 towards the parent, where the child believed 0.4 to 0.8. One frame heard scored 0.35, and a report within
0.25 of the child's own count was overruled by it. Orphans then called more rounds, each failure bought more flow, and spent relays fell mute.

## The estimator
| | hours | frames | mean | busiest 1% | rounds that failed |
| --- | --: | --: | --: | --: | --: |
| rough, seed 1, before | 12 | 75.0 | 120 | 210 | 5 of 26 |
| harsh, seed 1, before | 12 | 100.4 | 129 | 305 | 10 of 38 |
| harsh, seed 2, before | stopped | | | | nearly all, from the third hour |
| rough, seed 1, the estimator alone | 24 | 44.4 | 79.0 | 134 | 0 of 27 |
| harsh, seed 1, the same | 24 | 51.7 | 78.3 | 167 | 0 of 29 |
| harsh, seed 2, the same | 8 | 55.4 | 80.7 | 221 | 0 of 9 |
| calm, before | 24 | 39.2 | 64.7 | 99.6 | 0 of 25 |
| calm, the estimator alone | 24 | 39.4 | 64.0 | 100.6 | 0 of 25 |
| calm, all of this, with the new time and standing too | 24 | 41.0 | 65.9 | 102.5 | 0 of 25 |

The last row has 53 readings in a batch for 55, and was not compared with a mote that lacks only this page's changes.
A round's worst trunk link went from 0.05–0.3 to about 0.35–0.6. Shunning grey links, and remembering which had been bridges or had cost a round, was no longer needed.

With damping and detours too, 50 hours each, and `frostline check` clean on a flight at the end. Seeds 11 to 15 had not been looked at before.
Each cell is the median of five seeds, and their range.

| | frames | mean | busiest 1% | worst storm ratio | least sealed in 90 minutes |
| --- | --: | --: | --: | --: | --: |
| rough, seeds 1 to 5 | 47.4 (47.2–48.9) | 82.8 | **130.2** (125.0–133.8) | 1.42 | 99.99% |
| rough, seeds 11 to 15 | 46.8 (45.4–47.5) | 81.7 | **125.3** (122.4–128.3) | 1.45 | 99.98% |
| harsh, seeds 1 to 5 | 55.9 (55.8–56.5) | 84.3 | **165.7** (162.8–183.6) | 1.46 | 99.98% |
| harsh, seeds 11 to 15 | 56.3 (55.4–57.5) | 84.7 | **167.7** (166.4–175.8) | 1.46 | 99.98% |
| calm, one seed | 42.8 | 68.7 | **94.7** | 1.36 | 100% |

Calm ground cost 95.4 before this work. With stripes, 12,000 motes at k = 3,200 on rough ground sealed every reading that was due within 90 minutes, over 7 hours,
at 142 frames and 360 mJ for the busiest 1%.

The aims were 50 frames and 125 on rough ground, and 62 and 190 on harsh. **Rough ground's busiest 1% misses its aim by 4% on seeds 1 to 5,** and by 1% over all ten. Codewords are over four fifths
of the energy. They cost 60 mJ over 8 hours and 65 over 24, probably as trees lengthen to spare the busiest. None of these lowered the figure:

| tried | hours | busiest 1% | without |
| --- | --: | --- | --- |
| a link's extra frames priced at half the neighbourhood's price, against twice; rough and harsh | 24 | 134, 167 | 134, 167 |
| twice as long a wait for a better parent; rough 1, harsh 1 and 2 | 8 | 165, 211, 229 | 161, 199, 221 |
| prices less steep in the load, 220 bytes a fold for 140; rough 1 | 50 | 133 | 126 |
| half as much time again for the tree to grow; rough 1 | 50 | 127 | 126 |

Pricing links was taken out again. Steeper prices were then tried on rough seeds 1 to 3 for 50 hours, where the mote of the time gave 126.8, 132.3 and 130.7:

| tried | busiest 1% |
| --- | --- |
| 100, 90 or 70 bytes a fold, on seed 2 | 128.8, 129.7, 131.0 |
| neighbours' old loads advanced by the mean's growth, on two seeds | 132.0, 129.4 |
| **100 bytes a fold, and a least cost of 0.04 hops** | 130.4, 132.5, 128.2; calm 93.6 |
| the same with 0.02, and a longer wait where few neighbours are left | 125.2, 131.8, 128.8; calm 95.6 |

All lie within the spread of seeds, so the search stopped. Estimating links from beacons alone (`--protocol beacons`), at 600 motes, cost 70.7 for 65.5 on rough ground and 85.6 for 89.2 on harsh.

## No cliff to full rank
When the outer code's rows do not go round, each mote is now due several, and not all. With 19% of 3,000 motes dead and no roll call, the mean mote spent 322 mJ for 530.
With 12% and 15% dead it spent 96 and 92, for 83 and 84 before. Each is one run of 5 hours.

## Recovery
`stability recovery --motes 600`, one seed. Each cell is the energy from the third hour after the backlog cleared, against the same survivors with no upset.
The aim was at most 1.5. No promise was breached. It has not been run at 3,000 motes, where budgets bind sooner.

| | reboots | fog | blackout | burst | batteries | fading | landslide |
| --- | --: | --: | --: | --: | --: | --: | --: |
| rough | 0.93 | 1.18 | 1.07 | 1.02 | 1.16 | 1.03 | 0.97 |
| harsh | 1.05 | 1.16 | 1.05 | 0.99 | 1.32 | 1.04 | 0.82 |
| branching | 1.01 | 0.91 | 1.02 | 0.95 | 0.86 | 1.05 | 1.11 |

While the fog lasts, an hour costs up to seven times the usual.

## Fading
The first torture with `fade` showed that no estimator helps there. With links dead for 30% of the time in spells of ten minutes, a round of two minutes loses one link
in twelve. A backup parent would mend only those lost before the plan, and only where a neighbour has not yet reported. A detour mends any, and leaves the tree alone.

330 motes on rough ground, every link dead for 30% of the time, three seeds of 6 hours. Of 398 readings, these were later than 90 minutes:

| | spells of 10 minutes | frames | spells of 1 minute | frames |
| --- | --- | --- | --- | --- |
| **detours** | 0, 0, 10 | 86, 101, 136 | all | 266, 209, 231 |
| and four times the patience wherever a detour was lately seen | 3, 1, 1 | 119, 126, 123 | all, 335, all | 620, 470, 481 |

Waiting for a link to come back doubled the cost and saved next to nothing, so it was taken out. With spells of a minute the ration held the mesh to about five rounds an hour,
but none sealed. **That breaches promise 7.** Seeds 13 and 20 of `torture --ground shadowed` breached it for the same reason on earlier versions. They pass on the last, as do the
others from 11 to 50, but nothing was mended for them: any change draws other trees. Expect a few seeds in a hundred to fail. In the logs of ten-minute spells, a lost branch mostly had no neighbour with good living links to both ends.
Detours through two helpers, or sealing what a smaller tree can, are the next things to try.

## The overloaded neck
Two lobes joined by a file of five links of 0.52, offered 8,000 readings in 10 hours (`stability neck`). Four seeds sealed 5,606, 5,983, 6,221 and 6,084, with no breach of the
new rule. [Before](necks.md), on a like basin, thrashing sealed 4,067 to 6,720. So the worst case is gone, and the best is no better.

## Wrong guesses
- That frames missed before a stranger's first always count against it. After a partition they made the only link to the other side look surely grey, and `test_necks.py` failed.
  A link is now called grey only after a report, or after many more frames.
- That a mote which missed a round always learns so from the next plan. Not if that plan's root missed it too, as shadowed seed 32 showed. The first verdict that does not vouch now starts a refill.
