# A forest: one large page over many trees

## The problem
The default round carries each page over the tree of its own flood. [It seals about 3,300 readings of 64 bytes an hour](bytes-of-a-page.md#how-far-it-came) among 3,000 motes, and the aim was 6,000.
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

## Figures
On two basins that it was tuned on, offered 6,000 readings of 64 bytes an hour from loggers that read at once, it sealed about 2,200 in the first hour and 5,400 in the second. Those runs were not decoded.
