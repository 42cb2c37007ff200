# A mote whose clock had jumped did not find the neighbours that missed its sweep

**Who found it.** `tests/mote/test_hints.py`, once longer frames had changed the course of its seeded runs. One of ten other seeds showed it before that change.

**How it showed.** Twenty minutes after a reboot with a jump of the clock, one or two of a mote's links still carried nothing. No reading was lost.

**The cause.** About one neighbour in ten misses a sweep. The mote is meant to place those by the jump that the first answer shows, and that failed in four ways.
It took any neighbour that it had heard as proof that its clock was sound, even one that had shown the jump. It was too sure of the places that it worked out.
The sweep left it too few frames for the calls. And after a set-back it dropped its hint, and with it the neighbours.

**The fix.** Only a stamp that fits an earlier model bears the clock out. A shifted model has a wider error. The calls that follow a sweep go while any frames are left. A hint from the future leaves its neighbours as lost ones.

**The tests.** `test_a_mote_whose_clock_jumped_while_it_was_down_finds_the_time` and `test_a_mote_that_had_lost_the_time_…` in that file.

**What it cost.** A few wide calls after a jump. It was not measured.
