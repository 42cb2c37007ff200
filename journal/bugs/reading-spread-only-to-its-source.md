# A reading that only its cut-off source had stored was never spread

**Who found it.** An independent test of the core, with real daemons.

**How it showed.** While nothing could seal, a mote was cut off and took three readings. It was then among five others for ten hours, and died. None of the three came home.

**The cause.** A reading is spread once while nothing seals, and the lone mote's own round counted as that once.

**The fix.** A source notes how few motes had such readings, if less than a quorum. They go again after a round that has a quorum, or twice as many motes.

**The test.** `test_a_reading_that_only_its_cut_off_source_stored_…` in `tests/mote/test_aged_store.py`.

**What it cost.** While nothing seals, a part that grows sends its readings again each time that it doubles.
