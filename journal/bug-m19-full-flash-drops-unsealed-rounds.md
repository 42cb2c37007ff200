# M19: a full flash gives up the pending readings of other motes (partly open)

**Who found it.** An independent test of the store, with real daemons.

**How it showed.** After a landslide at hour 72 a source took 60 readings and died. A day later 21 came home, while the survivors held sealed rounds that were four days old. That was at k = 28 on eight motes. At k = 20, 34 of 44 came home.

**The cause.** While nothing seals the tally stands still, so old rounds stay protected until a visit. Above four fifths of the flash, compaction dropped every unsealed codeword.

**The fix.** It keeps the window's unsealed rounds until the flash is 95% full, not counting the mote's own sealed or expired readings, which go first. At k = 20 all 38 now came home.

**Why the rest is open.** At k = 28 it is no better: 15 of 61 came home. Protected rounds fill 73% of that flash, and a day of unsealed and pending readings the rest. Beyond that, only the mote's clock says that the protected rounds are old. To erase them on its word would let a fast clock cost sealed readings.

**The test.** `test_unsealed_rounds_stay_beside_old_ones_that_no_visit_has_dated` in `tests/mote/test_aged_store.py`. Its fuller case is expected to fail.

**What it cost.** While nothing seals, compaction on a full flash copies more, and so wears it faster.
