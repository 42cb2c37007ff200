# A forest: one large page over many trees

## The problem
The default round carries each page over the tree of its own flood. [It sealed about 3,300 readings of 64 bytes an hour](bytes-of-a-page.md#how-far-it-came) among 3,000 motes, and the aim was 6,000.
Its pages are cut by the poorest relay of one trunk, RAM limits them to 424 readings, and each costs every mote 20 frames of control.

At 6,000 an hour the batches fill about 4,000 frames, and a relay can spare about 1,000. So the data must be spread over many trunks, in parts that are small beside a budget, without a flood for each part.

## What was built
`--protocol forest` is in `rivals/forest`. It subclasses the default round, and stores the same records.

1. **Motes keep the trees of their last 32 floods:** a parent, and the set of motes behind each child. A mote's toll in a flood goes by what it pays in those trees, so each new trunk avoids the old ones.
2. **A page is up to 21 *sheets* of three batches.** Readings climb only until a mote has a sheet's worth. That mote is the sheet's *maker*, and reports a *draft* of eight bytes in their place.
3. **The leader allots.** The 48 relays that are shortest of frames report what a sheet on each tree would cost them. The leader gives the oldest drafts a number and a tree each, for as long as every one of those can pay.
4. **Each sheet spreads outward from its maker,** whole along the trunk and as pieces to small subtrees. A fork sends it once for all its large links. A relay holds one or two sheets at a time, so RAM does not limit the page.
5. **A mote joins its pieces into one share,** and votes on the newest tree. So 1,700 readings cost one flood and one vote, every 16.5 minutes.
6. **The newest tree is the second way.** Pieces that a link fails to carry go on over it. If a whole sheet is stopped or overdue, its maker spreads it again there.
7. **A tree is given up** if a large relay reboots or fails twice, or if over 24 motes are not in it. While trees are few, *bare* turns with no page grow more.
8. **A turn has a plain page** in bad weather, while nothing seals, for a late seal, for an alarm, with stripes, and where there is a gateway.

### Why it is safe
[Rules 2 to 9](page-round.md#the-rules-of-safety) hold as they stand, so the order of votes, the store and the drone are unchanged. A mote has the same weights for every batch, so its pieces of the sheets are its piece of the page, and it stores nothing until it has them all.

Rule 1 said that the owner closes the page. It now needs this: **each number has one content, which was fixed before the page was closed.**
A maker fixes one draft for each nonce that it draws, before it announces it. The leader closes once, and grants each number to one nonce that it has heard. A maker spreads only under a grant to its present nonce.
So a reboot or a twin has no grant, and a draft that is granted was older than the close. Trees, routes and repeats bear on none of this.

`model/sheets.pml` holds in 11,419 states. Four mutants are caught: a grant that names an id, a draft that takes late readings, a nonce that outlasts a boot, and a vote without every sheet.

## The options
They were weighed by arithmetic on the links of two rough basins, with the model of a flood as shortest paths with noise.

| option | verdict |
| --- | --- |
| sub-leaders on one tree | Each batch still crosses each link of the trunk once, as it does today with abridged batches. It spares only RAM |
| pulling batches from any upstream neighbour of one flood | All must pass the root, which would send a page of 1,500 readings twice: 2,000 frames |
| a fresh flood for each part of a page | 14 frames a mote for each tree. At the same control as today the parts are as large as today's pages |
| kept gradients, to which the heads of small cells subscribe in each turn | It would mend itself and adapt hop by hop, but needs one more phase in each turn. Not built |
| **kept trees** | A part costs a mote one message. In the model 12 trees carry 5,800 an hour, and 24 carry 7,000 to 8,000 |

## How far it came
**No rate has been shown by the whole rule, and 6,000 is out of its reach from a first boot.** On one basin it carried 5,000 readings of 64 bytes an hour, with over 1% of them late. On another it fell behind.

All figures are single runs of `benchmarks.rate`: 3,000 motes on the board and rough ground, with loggers that read at once from the first minute. A reading is owed if it is 90 minutes old at the end.

| offered | basin | code | hours | owed readings in time | pages that failed | decoded and checked |
| --- | --- | --- | --: | --: | --: | --- |
| 5,000 of 64 bytes | 143, unseen | 92d2ecf2 | 13.4 | **98.6%** of 59,990 | 0 of 46 | no |
| the same | 831, unseen | 3d242448 | 13.5 | **79.4%** of 60,000 | 6 of 46 | [yes: late, and otherwise right](rate-and-energy.md#the-forest-does-not-hold-5000) |
| the same | 141, unseen | before cee61215 changed the flood | 5.3 | 85.8% of 18,950 | 1 of 14 | no |
| 6,000 of 64 bytes | 1 to 3, tuned on | earlier still | 2 to 3 | many were late | about 1 in 10 | no |

On basin 143 it sealed 2,533 in the first hour, and then 5,000 to 5,900 an hour until it had caught up. Of its 823 late readings, 550 were of the first two hours.
Offered 6,000, the best hour sealed about 5,400. Records of 28 bytes fill a sheet with about 350, but were played for only two hours, in which a page failed. **So 12,000 of those was not shown either.**

Many of the late readings were the last few of an instant. Too few to make a sheet, they climbed to the leader, which had closed the page by then. It now waits for them. That mend has not been measured.

Sixteen seeds of the torture kept every promise, on a version from just before 92d2ecf2.

## What binds
**A tree is as good as the poorest of its hundred relays.** By the motes' own reckoning on 20 real trees, a sheet costs the mean mote 8 frames, a link of the trunk 125, and the worst fork 200 to 290.
The trunks hardly overlap: no mote would pay more than 480 for a sheet on every tree. A linear programme over those trees, with 1,000 frames for each relay, gives 47 sheets in a budget's 65 minutes, or 7,100 readings an hour.
The leader's rule reaches 6,600 when it is played on the same costs. Other prices, or reports from every relay, change that by under 2%. **So 6,000 needs nine tenths of what this design can carry.**

**The first two hours have far less.** A boot's soundings take 200 to 300 frames of the first budget, and each bare turn 15 more, or twice that at a hub. The trees are also few. So the first hour seals 2,000 to 2,500, and the backlog that this leaves is what makes readings late.

**A page has ten trees to fail on.** A sheet that is stopped goes again over the newest tree, whose forks can pay for one such sheet and seldom for two. The path from a maker to the trunk also costs a dozen motes 125 frames each, which nobody has planned. Both matter only when relays are nearly spent, which is why overload loses pages.

## What was tried on the way
| | |
| --- | --- |
| a fork sends each link its own train | the root of a tree paid up to 495 frames a sheet. With shared trains the worst fork pays about 250 |
| closing when 1% are missing, as the default does | latecomers were missing from the tree for good, and it was given up. The leader now waits for all |
| giving a tree up at its first failure | up to a quarter of the trees were lost, mostly to slow links. It now takes two |
| a spent relay refuses, and its sender spreads the sheet again | it could not mend a loss that no sender saw. Asking the maker mends both |
| steeper tolls, other roots, sheets of two or four batches, dropping the least used tree | in the model, none gained more than a tenth, and the steep tolls made floods several times as slow |
| 48 trees | in the model, no more than 24 |

**A wrong guess.** Ideal trees would cost the busiest mote a quarter of its budget, and that factor of four was taken to be there for better packing. Those trees know every price, and pay for no call. The trees of real floods cost the middle of the basin so much that packing them well gave a factor of one and a half.

## Why it is not the default
It seals about half as much again as the default did when it was begun, but [the default has gained since](filling-the-round.md), and the two were not played on the same basins. These are also missing:

- **Churn.** Each death or reboot of a large relay costs the trees that it was in. That was played only with a hundred motes.
- **Gateways and bad weather** get plain pages, and so nothing of its rate. `make weathers` was not played with it.
- **Radios without acknowledgements.** There a sheet cost relays two or three times what they reckoned. With 100 motes and 1,200 readings an hour, they ran out of frames and pages failed.
- **The board.** It has not run under MicroPython or on real daemons, and its tables have no caps in `tests/support/ram_tables.py`. Its trees and sheets do count towards the round's 41,000 bytes.

The next step would be to mend a tree in place, by moving a large subtree to another parent. That would spare a spent relay and outlive a dead one, with far fewer trees.
