# S25: a hub ran out of frames on perfect links

**Who found it.** An independent test of the round, on real daemons.

**How it showed.** Forty motes stood in five camps, which only one mote joined. In the simulator 486 of 840 readings took over 90 minutes.

**The cause.** The hub called all its neighbours at once, and had 22 children. With a quorum of 20 a piece is an eighth of the page, so it sent each page several times over.

**The fix.** Where the shares of all that it would call come to over a third of its frames, a mote calls them 1.5 s apart (`Flood.start`). The first of each camp then calls the rest. The hub has four children and spends about 650 frames an hour, and no reading is late.

**The test.** `test_a_hub_that_joins_several_camps_has_frames_enough` in `tests/mote/test_offers.py`.

**A wrong guess.** Leaves were to share one train. But on a radio that overhears, a train names at most three motes, so that would cost more than their pieces.

**What it costs.** Such a flood takes up to a minute longer. A hub whose neighbours do not hear each other must still send each its piece.

**Still open.** An independent test of this mend, on real daemons, made it 13 camps of three. In two runs 695 and 740 of 1,079 readings were late, and the backlog grew. With five camps none was.
By reading, the fix leaves the hub one child for each camp, and each is still sent its own pieces. `tests/known/test_spreading.py` shows it in the simulator, and expects to fail. No mend has been tried.
