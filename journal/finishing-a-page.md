# A page that is nearly stored is finished

## The problem
On harsh ground about one full page in eight failed for too few votes, and nearly all of those lacked only a few hundred frames at one relay.

A probe in the simulator noted each large relay's frames at the close of each page, and listed the links at which a slow page had stopped. In `fair`, `burst`, `flicker` and `snow` at 3,000 motes, 9 of 133 pages failed at cee0b594. The six that were traced each had a relay with no frames left, five of them within three hops of the leader.
Often one of its two large children had the whole page, and the other lacked one to five batches. Meanwhile the leader mostly had 300 to 700 frames, and the motes beside the relay had over 1,000.

So frames are scarce only at a few motes, and a page need not go through the tree that gathered it. The rule that follows is that **a subtree that lacks the page takes it from any mote that has it.** It is built twice, since a subtree can be told that its parent is spent, but not that a link above it has broken.

## Options
| option | |
| --- | --- |
| a wider margin when the page's size is chosen | Not built. Relays that ran dry had often planned for half of what they spent, and such a margin would halve every busy survey's pages. |
| the leader floods again at once | Not built. It pays for a second page, which it often cannot, and every mote drops the batches that it has. |
| seal only the batches that have arrived | Not built. It changes what a vote means. |
| the spent relay asks its parent to serve its child | Not built. It fails where the leader is the one that is spent. |
| **the child searches for any holder** (`holders.py`) | chosen |
| **a relay keeps the frames to finish its largest child** (`put_off`) | chosen, since it makes sure that there is a holder beyond the relay |
| **a flood in which only the unserved move** (`mending.py`) | chosen, for links that break |

## A relay that is out of frames
Pages fail too seldom to tune on. So at each close the largest relay or fork was left half of the frames that it expected to need. In every fourth round the leader was left 1.15 frames for each reading instead. The former code was not played under this fault.
The runs of 1,000 motes have k = 800 and a quorum of 500. They load a relay as 3,000 motes do, and play a page in five seconds. Their counts include each run's first page, which had no fault.

| | site | pages that failed |
| --- | --- | --: |
| the search, and other children's own trains wait | 3,000, `fair` | 0 of 12. A thirteenth was in its second flood when the run was stopped |
| the same | 1,000, `snow` and `flicker` | 8 of 36 |
| the same, drawn anew by small changes | 1,000, `snow` | 1 of 39 |
| **and they stop sharing trains too, with a margin of a quarter** | 1,000, `snow` | **0 of 48** |

The second and third rows differ by chance and by season, and failures come in runs, since a failed page took the next one's RAM. So the last row's gain rests on the causes.
In most traced failures the relay had spent its last frames on repairs for all its children, so that none had the page. At the leader, or at a neck, there was then no holder to find.
In `tests/mote/pages/test_holders.py` such a fork failed on three seeds of three before that change, and on none after it.

A search usually finds a holder in 10 to 50 seconds. The child keeps its batches, and the holder sends only the rest. A child of a dead relay now keeps its batches too, where its new parent used to pay for the page twice.

With no fault added, the search alone took `burst` 3101 from 3 failed pages of 43 to 0 of 36, and `snow` 2601 from 6 of 37 to 1 of 24. But a child moved only a few times in those runs, so part of that is luck.
At 1,000 motes and k = 2,100 no child moved, and both versions kept up.

## A link that breaks
In the failure that was left, a link above 442 motes faded after the tree had grown, and the search for a way round found none. The leader counts itself busy while such a message is tried, which takes 12 minutes, and by then it was too late to flood again.

To measure this, a relay was made to forget a child with 20 to 70% of the motes at each close, and to go on waiting for 12 minutes. The site has 1,000 motes, in `snow`.

| | pages that failed |
| --- | --: |
| without a mending flood | 8 of 17 |
| with it, and each mote asks for its share at once | 2 of 16 |
| **with it, and a mote that has moved asks for its whole subtree at once** | **1 of 25** |

The first version was a wrong guess. Requests came a few at a time, so no relay saw that the whole page would be cheaper than the shares, and the holders ran dry.
A mended page seals about 11 minutes after its close, against 4 for an untroubled one. The flood costs each mote about as much as the round's first. With no fault added it was sent for 2 of 110 pages, and both sealed.

## Together
With the rules for RAM and the other changes of those days, **none of 66 pages failed** at c9f12035, in `snow` 2601 and 3112 and `burst` 3101 at 3,000 motes. None of 44 failed in `snow` 3108 and `flicker` 3110 a little before.
The runs lasted 6 to 10 hours, of which the first three are fair. So few pages cannot show a rate under 1%.

## What still stands in the way
- **A neck.** If no way round exists, only the one relay can pass the page on. So nothing here helps a hub (S25) or a bridge (S72).
- **A leader that cannot pay for one page,** or a link that loses far more than its rating says. The reserve is then too small.
- **A search reaches seven hops,** or about 70 motes. In one traced case the nearest holder lay just beyond.
- **The way from a holder is slow at times.** A sender trusts its helper for a minute at most, and then tries the direct link, however poor. One such child took ten minutes for three batches.
- **There is one mending flood for each tree,** and none in a mesh of 100 motes or fewer. It was not measured in a busy survey, where it waits three times as long.
