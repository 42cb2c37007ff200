# A round that could not seal counted as having spread readings that reached nobody

**Who found it.** An independent test of the core, with real daemons.

**How it showed.** While nothing could seal, a root with three readings was cut off for 20 minutes, from its first codeword on. It shared 15 hours of rounds with seven others, held the readings back in each, and died. None came home.

**The cause.** Such a round took no votes, so a source went by the motes that had reported.

**The fix.** Each member that has every batch on flash says so in its vote, as `non_voting`, since no seal counts it. The decision has all others as `absent`. The source then takes the round for as small as it was, and the usual rule sends the readings again in a larger one.
To fail the batch instead would send it in every round, with no bound, wherever some motes have no room.

**The test.** `test_a_round_whose_codewords_reached_nobody_has_spread_nothing` in `tests/store/test_spreading.py`.

**What it cost.** Where one batch of many is lost, the readings of the whole round go again. No layout has changed, and the format stays 5: an earlier program of that format ignores the count, and is itself counted as absent.
In four simulated stalls of 29 motes, on lossy or fading links, a reading was sent at most 1.07 times on average, and at most 1.09 times before.
