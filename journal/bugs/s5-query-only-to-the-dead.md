# S5: a mote asked only its dead neighbours when the next round was

**Who found it.** The season that was aimed at [a table full of the dead](table-full-of-the-dead.md), on another seed.

**How it showed.** On the board, a mote lost 21 of its 24 neighbours. It had a good link to one of the living, and yet was in no round for over three hours.

**The cause.** A mote that has missed a round asks its six best neighbours, by the estimates of their links. A dead link keeps its estimate, so it asked the same dead six every 20 minutes, and knew each time that none had heard.

**The fix.** It asks first those with a usable link to which no call has failed (`RoundQueries._send_query`).

**The test.** `tests/mote/test_poor_links.py::test_a_mote_whose_best_neighbours_are_dead_asks_the_living_for_the_next_round`.

**What it cost.** Nothing that was measured.
