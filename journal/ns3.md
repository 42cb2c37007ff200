# An independent opinion of the radio: ns-3

## The problem
Every figure on the cc2420 radio rests on our own model of collisions, `testbed/air.py`. A mistake there would flatter or wrong every
link layer alike, and no comparison between them would show it. So the same motes were run, always on, on our radio and on
ns-3's `lr-wpan`, whose PHY, MAC and CSMA-CA share no code with this project.

    .venv/bin/pip install -e '.[ns3]'    # 520 MB, for Python 3.11
    make ns3                             # about 4 minutes; `python -m benchmarks.ns3 --help` has the options

## What is the same on both sides
The motes, the basin, the readings and the links' deliveries. On ours the motes use the link layer `csma`. On ns-3 they use `direct`, and each
frame goes to ns-3's MAC as a broadcast with the same 17 bytes of overhead. The two simulators go in lock step (`benchmarks/ns3/mesh.py`).

ns-3 has no notion of a link that delivers 70%. Its losses follow from power and from the frame's length. So its channel takes a signal to just the
motes that have a link, all at one power far above the noise. A frame arrives if ns-3 received it and the link's own draw succeeds too.
That was checked: of receptions that nothing overlapped, neither side was off the links' deliveries by more than 0.11% of all that were due.

## Figures
600 motes, 160 readings an hour, 6 hours with start-up, and no faults. Each is the mean of seeds 1 to 3, at commit 60eb22c.
*Calm* is ten neighbours and a loss of 10%, and *rough* is `shadowing = "rough"`. *Lost* is the share of receptions that the links would have delivered and that did not arrive.

| ground | radio | lost | frames a mote-hour | median seal, min | 99th percentile | a round, s |
| --- | --- | --: | --: | --: | --: | --: |
| calm | ours | 5.6% | 29.3 | 27.2 | 57.5 | 89 |
| calm | ns-3 | 2.5% | 27.4 | 27.0 | 57.2 | 87 |
| calm | ns-3, persistent | 2.6% | 27.3 | 27.1 | 57.3 | 86 |
| calm | ideal | 0 | 25.6 | 27.0 | 57.2 | 83 |
| rough | ours | 8.6% | 33.4 | 27.2 | 57.5 | 101 |
| rough | ns-3 | 3.6% | 30.0 | 27.2 | 57.5 | 102 |
| rough | ns-3, persistent | 3.7% | 30.4 | 27.5 | 57.8 | 106 |
| rough | ideal | 0 | 28.3 | 27.0 | 57.3 | 99 |

Ours takes 7% more frames than ns-3 on calm ground, and 11% more on rough. Seal times agree within 1%, but they are mostly the wait for the hourly round, so the
length of a round is the sharper test. It agrees within about 3%. **Ours loses 2.3 to 2.4 times as many receptions.** That is the one difference above a fifth.

## Why ours loses more
`benchmarks/ns3/receptions.py` sorts every reception by what else was on the air, in the same way for both sides. A loss is an overlap that was not captured.

| % of receptions | calm, ours | calm, ns-3 | rough, ours | rough, ns-3 |
| --- | --: | --: | --: | --: |
| overlapped by a hidden sender | 2.7 | 2.6 | 3.5 | 3.5 |
| overlapped by a sender that is linked to the first both ways | 3.0 | 1.7 | 5.1 | 2.8 |
| captured: it arrived all the same | 0 | 1.9 | 0 | 2.7 |
| lost | 5.6 | 2.5 | 8.6 | 3.6 |

- **Hidden senders agree.** They depend only on the geometry and the timing.
- **Capture is 54% to 60% of the difference.** ns-3 locks on to the first frame, and at equal powers its error model usually decodes that one. Ours loses both, as its contract says.
  Unequal powers, which real links have, were not tried.
- **Sensing by draw is most of the rest.** On ours a mote senses a neighbour's frame only if their link's draw succeeds, so it sometimes talks over it. On ns-3 it always senses it.
  With lossless links, that row came to 3.3 on ours and 2.8 on ns-3 (calm, seed 1). What is left may be our longer assessment of the channel, or the gap that ns-3 leaves after each frame. It was not taken apart.
- **Dropping makes little difference here.** The standard drops a frame after five back-offs, and `csma` tries sixteen times as long. The *persistent* rows make ns-3 do the same, and differ from it by 6% at most.

So our radio is the harsher of the two, by two rules that are meant to be.

## A worse run
In that one run with lossless links, a round on our radio sealed only 3 of its 5 batches, and two more rounds followed. Ours then took 29.9 frames a mote-hour
to ns-3's 22.4, which is a third more. Both sides had about as many overlaps, 7.3% and 6.8%, but ns-3 captured 2.9% and ours none.

## What this does not show
Nothing here sleeps, hops or drifts, and no fault is played. It vouches for collisions and carrier sense, and not for the meter ([radio-meter.md](radio-meter.md)).
ns-3 is not installed by `make setup`, so CI tests only how receptions are sorted.
