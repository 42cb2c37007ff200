# What a turn of pages costs, and how that was cut

## The problem
[As first built](pages-on-motes.md), the round of pages cost the mean mote of 3,000 on rough ground 116 mJ of radio an hour, and the busiest 1% 273 over three hours. Its peak was 1,204 frames.
The targets were 55, 90 over 50 hours, and 750. **None of the three is met,** and the peak is no lower. [Bad weather](pages-in-bad-weather.md) has a page of its own.

All figures are single runs on the board, on basins of seeds 1 to 4, which were also those tuned on. docs/results.md has those of other basins.

## Where it goes
Rough ground, 3,000 motes, k = 800, in mJ an hour over hours 1 to 30. The limit is for two pages an hour, with these shares and perfect appointments.

| | mean | busiest 1% | limit of the mean |
| --- | --: | --: | --: |
| trains: readings up, and pieces down | 23 | 62 | 19 |
| samples at the slowest rate | 11 | 11 | 14 |
| samples while a wave is due | 11 | 9 | 0 |
| samples within a turn | 18 | 28 | 0 |
| calls, with their acknowledgements and waking | 15 | 19 | 4 |
| **all** | **77** | **128** | 37 |
| frames an hour | 100 | | 60 |

The peak of most hours was 1,000 to 1,300 frames, and the worst 1,406. 99% sealed in 51 minutes, since one page of 68 failed, as told below. After that mend, on another basin, they took 36 over six hours.
On a third the busiest 1% spent 162 over 12 hours, and two busy motes ran 0.8 million bytecodes an hour, which is 29 mJ.

The data is the largest term, and the hardest. A piece is 12 bytes a batch, so a branch of 333 motes takes the whole page, and a tree is 50 to 60 hops deep.
A relay next to the owner lifts half of a page and passes on all of it, which with its calls is 550 frames for 360 readings. A fork adds 200 or more. That, and not the calls, is the peak.

## What each change gains by itself
300 motes at k = 800 and quorum 210, rough, hours 1 to 6. Each row takes one change away. Shares there are four times as thick as at 3,000 motes. The peak and the busiest (three motes) vary by a tenth from run to run.

| | minutes for 99% | frames: mean | peak | mJ: mean | busiest |
| --- | --: | --: | --: | --: | --: |
| **as built** | 30 | 129 | 1,032 | 75 | 177 |
| a turn every 20 minutes, not 27 | 23 | 140 | 927 | 80 | 195 |
| a first report, where now the radio's acknowledgement tells who joined | 30 | 136 | 977 | 77 | 186 |
| a flood's calls all at once, not spread over 2 s | 30 | 135 | 1,217 | 77 | 189 |
| two rates of sampling, not four, by the size of a branch | 30 | 129 | 1,104 | 77 | 183 |
| a link is left out for three ways round it, not two | 30 | 130 | 1,057 | 75 | 186 |
| no shared trains | 30 | 132 | 1,077 | 75 | 179 |

The last two show nothing at this size. Both are kept for 3,000 motes, where the model below has 2.5 calls a mote and not 3.0, and a usual peak of 1,000 and not 1,370. On the ideal radio, before it shared, 6 of 13 pages failed there for want of frames.
The link's acknowledgement also ends a short message now, which is [the link layer's](cheap-exchanges.md) gain.

**The acknowledgement names the wave and the parent,** in three bytes. One byte for the wave would not do: after a lost acknowledgement, the second would hide a child.

**27 minutes** is the longest period in which two turns may fail and a reading still seal in 90. It fills 85% of a page. A turn that leaves readings behind brings the next forward to 16.

## Moving the trunk
A simulated hour takes half a minute, and wear needs days. So tolls were chosen in a model that finds each tree by Dijkstra's algorithm on the real basin, and counts only data and the relays' sampling. These are mJ an hour of the busiest 1% over 50 hours, on two rough basins:

| a mote waits for its excess wear to the power | 2 | 4 | 8 | 12 | **16** |
| --- | --: | --: | --: | --: | --: |
| seed 1 | 108 | 99 | 85 | 80 | **77** |
| seed 2 | 118 | 108 | 90 | 86 | **85** |

The last three had shorter waits for a hop, which alone gains under 3. The first toll doubled with each 45 mJ, four times at most. One page on a trunk is 250, so it told nothing apart.
A steep toll has one danger. With most of an owner's neighbours shunned, one relay got 2,991 motes, spent its budget, and lost a page in fair weather. So wear costs nothing within two hops of the owner.

**A fork and its children do nothing else during a shared train.** While batches were passed on as they came, 21% of the children lacked over a quarter of a shared one. If the fork first waits for its whole page it is 16%, and if its children do too, 9%.

## Rate and size
| | in 90 minutes | |
| --- | --: | --- |
| rough, k = 2,100, sensors at once | 99.9% | |
| rough, k = 2,400 | 97.2% | and 99.7% on an earlier version, with less margin. Pages are cut to 250 or 300 readings |
| rough, k = 3,200 | 77% and 90% | on two earlier versions. 2,100 to 2,400 seal in an hour |
| harsh, k = 1,600, two basins | 99.9% each | |
| 300 motes at k = 800, offered 2,400 | 55% | 1,100 to 1,460 seal in each hour, the newest first |
| 10,000 on the ideal radio, k = 800 | 100% | of the first half hour's readings |
| 30,000, k = 800 | 100% | of the first hour's, 99% in 18 minutes |
| **20,000, k = 5,333** | | **it keeps up for 45 minutes, and then seals about 3,300 an hour.** 0.3.0 kept up |

At k = 3,200 no one relay is at fault. After 50 minutes a tenth of all motes have sent 900 frames, and every way across the middle of the basin has one of them.

At 20,000 a page is no larger, so there are 16 turns an hour, and each calls every mote whatever its stripe. The median mote sends 440 frames, and a tenth send over 800. Owners from anywhere, not from the middle, did no better.

At 30,000 motes the sets bound, and not the data. Ids are in no order, so a mark that goes up among a few hundred others takes a byte or two, and one among all takes a bit. Relays made 96 reports in a turn, and spent their budgets.
A large branch now passes on a part at once only if that is a third of it.

## What failed, or was left
| | |
| --- | --- |
| sampling at 0.94 s while a wave is due | the same mean at 600 motes, since more calls collide, and a start-up that cost a seventh more |
| relays at half their rates | at 1,000 motes, 8 mJ less for the busiest, 1 more for the mean, and turns a third longer |
| a link is left out for one way round it | in the model, 1.6 calls a mote, but trees of 88 hops and a quarter more for the busiest |
| two children at most near the owner | it moves the fork to a relay, which must also lift the readings |
| heirs at the far ends of side branches | trees of 60 to 74 hops |
| **rows by the tree's order,** so that a branch needs 43 bytes a mote and not 96 | not built. The model has 10 mJ less for the mean, 17 for the busiest, and a tenth off the peak. But rule 2 would go, and with it repeated waves and relays that rejoin. It is the one large gain that is left |
| a child is not sent the readings that it lifted | not built. It would save a third at the relays that bind, but each would have to pack the page's batches again |
| late turns, by which a backlog is stored once | not built |

## RAM
One sum, of 41,000 bytes, holds all that grows: cargo, batches, pieces, marks, children, and what is arriving or being helped. Beyond it a mote gives up spare copies, then the youngest cargo, then finished waves, then fragments, and last its oldest wave.
The fragments were at first not on that list, so that a few left over could have cost a relay a full page.
