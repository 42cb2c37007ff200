# Lagging asleep

On [the radio that sleeps](tree-round.md), a backlog at 3,000 motes cleared slowly or never. Each round's tree was logged, with every relay's frames.
*Deaths* below destroys the 300 motes of the upset `batteries` at hours spread from 3 to 6, which spares a first pass. Each figure is of one run.

## What the trees showed
A fresh relay has frames for over 20 batches, but a round takes what the weakest of a hundred can. That is a fork, a poor link or a spent mote, and comes to 7 to 12.

| found | mend |
| --- | --- |
| With 300 silent, the allowance after a failure took `motes_per_row` from 14 to 8. The rows then do not go round, and each leaf was due 11. The median mote sent 140 frames in a round in place of 40, and the next rounds took 0 to 5 batches. | The allowance adds no rows to a leaf. |
| The branching outline's neck is two motes wide, and trees used one. The other's link delivers 0.8, but had been put at 0.3 after 17 frames, and was never called again. | Doubtful bridges are measured again. |
| Rounds came every 24 minutes. In a rough model of the trees, 17 gave a tenth to a third more batches an hour. | They come every 18. |
| A round takes the first batches in preorder, whatever their age. With two thirds turned away, some readings were unlucky for three hours. | Readings queue by age. |

After a burst on the branching outline, rounds took about 18 batches an hour before, and 27 after.

## Results
The shares are of the readings that promise 7 owes, within 90 minutes and within 3 hours. Those in bold breach it. Most runs are shorter than the benchmark's 17 hours, so the same late readings weigh more.
The middle column had no queue, and twice the wait for a spent relay.

| upset | ground, seed | hours | before | part of the way | as built |
| --- | --- | --: | --- | --- | --- |
| batteries | harsh 1 | 10 | 99.96%, **76.9%** ‡ | | 100%, 99.22% † |
| deaths | harsh 1 | 10 | 100%, **83.95%** | 100%, 99.51% | |
| deaths | harsh 2 | 10 | | 99.79%, **94.84%** | 99.79%, 99.23% † |
| deaths | harsh 3 | 9 | | | 99.74%, 99.98% |
| deaths | branching 1 | 10 | **97.9%**, **61.1%** with batteries ‡ | | 99.34%, **97.70%** † |
| reboots | branching 1 | 11 | **89.4%**, 99.85% ‡ | | 100%, 100% † |
| burst | rough 1 | 11 | 99.74%, 99.94% | | |
| burst | harsh 1 | 9 and 17 | | **98.64%**, **98.73%** | **98.82%**, 99.40% † |
| burst | branching 1 | 8.5 to 10 | **82.52%**, **85.39%** | 99.24%, 100% | 99.26%, 100% †, and **98.19%**, 100% |

† While a relay that was low on frames still asked for probes within rounds. ‡ From [an earlier version](rebooting-asleep.md#where-it-stands), over 11 or 12 hours.
The rule on rows was last narrowed after all of these runs. That matters only with over about 370 silent, and on the ideal radio, where it no longer applies.

In peace on rough ground, 600 motes for 7 hours, the busiest 1% spent 98.4, 89.6, 99.1 and 95.5 mJ on seeds 1 to 4 before, and 98.4, 91.4, 98.0 and 95.5 after.
At 3,000 motes on seed 1 it rose from 154.7 to 159.8, and the mean from 92.0 to 94.0. One pair does not tell that from chance.

## What failed
- **Twice the wait for a spent relay.** The model gave up to a tenth more. But at a true neck the waits of several relays add up: trees took 17 minutes, rival rounds began, and the backbone took links of 0.46.
- **Probes for any relay that is low on frames.** The busiest 1% rose from 98.4 to 107.0 and from 89.6 to 94.5 mJ in peace. Such a relay now asks only between rounds.
- **Inviting every neighbour, or weighing links thrice as much,** gained nothing in the model, and neither was built.
- **`cost_offset` was a wrong guess.** It scales the price of a mote's load, and on this radio the wait for spent frames does not depend on it.

## What is left
- **A burst is on the edge.** On harsh ground about 70 readings from just before it are made backlog along with it, and up to 90 from just after it lose to what is left of it.
- **Deaths on the branching outline** kill one of the neck's two motes. The other passes about as much as arrives.
- **Up to half of the rounds still fail while motes die.** Most often a relay dies between its report and its assignment, where there is no graft.
  One that dies after its vote costs its branch the decision, and those readings go again.
- **Seed 5 of the aimed torture now breaches promise 7,** with 10 of 134 readings late, and it did not before. After a round had failed, one took 3 batches of 11 and two took none, for want of frames. The cause was not traced.
