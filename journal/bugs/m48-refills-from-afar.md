# M48: a mote far from its stripe could not refill

**Who found it.** A reading of the manual against the contract, which says that a lone mote refills within three hours. It is mended in part.

**How it showed.** A wiped mote with none of its stripe within two hops stayed `behind` for a window. On one basin of 3,000 motes with 8 neighbours each, and with ten keys, this share of motes had none within so many hops:

| stripes | 2 hops | 3 | 4 |
| --- | --- | --- | --- |
| 2 | 0.06% | 0.003% | 0 |
| 3 | 0.43% | 0.05% | 0.02% |
| 4 | 1.27% | 0.18% | 0.04% |

**The cause.** Only one neighbour carried a request.

**The fix.** A retry may have eight carriers. One that has no neighbour of the stripe passes the request to its next neighbour in turn, and keeps to a way that has answered. A mote that is already on the way answers that it is busy.
No frame's layout changed, and surveys with no stripes send what they did.

Ten motes of a simulated mesh of 300 were each wiped, with their stripe kept away by so many hops. With 2 hops all 10 refilled in three hours, with 3 hops 9 did, and with 5 hops 4. That was on the ideal radio only.

**What is left.** The walk is blind. To find the nearest mote of a stripe for certain takes a flood, or a table of distances in every mote.

**The tests.** `tests/mote/test_far_refills.py`, and `tests/known/test_refills_from_afar.py`.

**What it cost.** Up to eight motes send each frame of such a refill, out of frames that they can spare.
