# A reading sealed on nobody

The worst bug of the project was found last, by a run that was only meant to refresh a figure. With every link at a half, one reading of 39,856 was sealed and
lay in no batch at all. That breaks promises 1, 2 and 4. Thousands of torture seeds and both outside checks had passed with it there.

## What happened
The frames of that round, with the hearers of each:

    2782  Join(to=1120, token=8292)      1120 does not hear it
      33  Join(to=1120, token=8292)      1120 does
    1120  Ack(tokens=(194917, 8292))     2782 hears it

Two siblings drew the same 20-bit token. A parent refuses a token that is taken, but this one never heard the second claim. So 2782 took the answer to 33 for its
own, then 33's seat in the plan, and then 33's verdict that all it had handed over had passed. Had it closed a batch, two contents would have spread under one name.

The proof had covered one mote with two parents, and one with two lives. It had not covered two motes with one token. A chance of 2⁻²⁰ sounds like never, but 3,000
motes make some ten thousand pairs of siblings in every round, so by that estimate one round in a hundred has twins. A false seal then needs only a few lost frames.
The torture's basins are a tenth of the size, and its seasons short.

## The mend
| option | |
| --- | --- |
| wider tokens | two more bytes in six kinds of frame, and still only a chance |
| a parent that sees twins trusts neither | it need not see them, as here |
| **a plan calls a child by token plus id** | it fits the same three bytes. Twins now always differ, and a parent keeps these tickets unique as well |

A mote without a seat launches no batch and seals nothing, so the plan is the only frame that has to change. The twin waits, is disowned, and tries the next round. To get
a seat falsely it must now match one sibling's token and another's ticket, about 2⁻²⁰ times as often.

## The lesson
Where safety rests on a chance, test with that chance made large. `tests/mote/test_joining.py` gives motes eight tokens to draw from: the old code then sealed 14
readings on nobody in 12 hours of 64 motes, and the new one none.
