# A table that was full of dead neighbours took no new one

**Who found it.** A reading of `mote/link/estimator.py`, and then a simulated season that was aimed at it.

**How it showed.** Mote 0 knew 24 neighbours, which is all that a radio that sleeps has room for. They died and were retired, and twelve other motes booted in its range.
In two of three seeds on the board its readings then took hours to seal, or never did, against promise 7.

**The cause.** A full table gives up only a link that is poor, and an estimate moves only when a frame is heard. So a dead neighbour kept its good link and its place for ever.

**The fix.** Neighbours that are lost may hold only half of a full table, and beyond that the worst of them gives way (`NeighbourTable._make_room`). Lost means that calls to it have failed, or, on the radio that is always on, that it has been silent for a whole hour.
Half stay, since a partition or a fade looks the same, and they are the way back.

**The tests.** `tests/mote/test_poor_links.py::test_a_table_that_is_full_of_the_dead_takes_new_neighbours`, and `test_a_table_that_overhears_…` beside it.

**What it cost.** A neighbour that gave way and comes back must be met and measured again. That was not measured.
