# S25: a hub ran out of frames on perfect links

**Who found it.** An independent test of the round, on real daemons.

**How it showed.** Forty motes stood in five camps, which only one mote joined. In the simulator 486 of 840 readings took over 90 minutes.

**The cause.** The hub called all its neighbours at once, and had 22 children. With a quorum of 20 a piece is an eighth of the page, so it sent each page several times over.

**The fix.** Where the shares of all that it would call come to over a third of its frames, a mote calls them 1.5 s apart (`Flood.start`). The first of each camp then calls the rest. The hub has four children and spends about 650 frames an hour, and no reading is late.

**The test.** `test_a_hub_that_joins_several_camps_has_frames_enough` in `tests/mote/test_offers.py`.

**A wrong guess.** Leaves were to share one train. But on a radio that overhears, a train names at most three motes, so that would cost more than their pieces.

**What it costs.** Such a flood takes up to a minute longer. A hub whose neighbours do not hear each other must still send each its piece.

## Many small camps
An independent test of this mend, on real daemons, made it 13 camps of three. In two runs 695 and 740 of 1,079 readings were late, and the backlog grew.

**The cause.** That test took it that each child was sent its own pieces. A count of the hub's frames showed that its twelve children did share, but in threes, since a frame names no more. So it sent each page four times.
It also asked each child again and again what it lacked, while its own train was still on the air.

**The fix.** Where radios overhear, a train for over three children names none. All that await an offer from its sender take it. Small children share it too, if together that saves more than it costs them to ask for what they miss (`Branch._crowd`).
The wait for an answer now allows for the train. `test_a_hub_that_joins_several_camps_has_frames_enough` has 13 and 20 camps.

| camps, of 40 motes | readings an hour | longest wait in hours, simulated: always on | sleeping |
| --: | --: | --: | --: |
| 13 | 240 | 0.46 | 0.51 |
| 20 | 240 | 0.47 | grows |
| 26 | 240 | 0.62 | grows |
| 39 | 120 | 0.90 | grows |
| 39 | 240 | grows | grows |

**That was not enough on real daemons,** on a busy machine: 1,079 of 1,079 were late. Answers took seconds of the bench's clock. So the hub repeated its questions, and gave up waiting for its children one by one, each of which then took a train of its own.
It now waits 0.3 s for each sharer, and none falls out of step while most have yet to answer. With [a daemon's least wait](s11-a-page-closed-too-soon.md) too, none of 1,079 was late in one run, and the hub sent 715 frames an hour.
Delays and queues in a simulated mesh did not show this, so only that run tests it.

**What it costs.** Such a child holds the whole page, and works out its own share.

## What is left
Each child costs its hub about eight frames a turn, for the wave, answers, offers and the outcome. With 38 of them that leaves too few for 240 readings an hour. Those messages would have to be shared too.

A sleeping radio keeps step with 24 neighbours, and the longest silent gives way to a caller. The hub has 39, and does not know which it can do without. With 20 camps its table missed some in every turn, and 30 to 34 motes took part.
