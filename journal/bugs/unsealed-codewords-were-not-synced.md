# The codewords of a round that could not seal stayed in RAM

**Who found it.** An independent test of the core, with real daemons.

**How it showed.** While nothing could seal, a mote spread 10 readings to seven others, which were restarted ten minutes later. It died after ten more hours, and none of the 10 came home. One holder had synced only 3.8 hours after the round.

**The cause.** A mote synced for a vote that counts and for a seal, and such a round has neither. The source took the readings for spread.

**The fix.** A mote that has stored a codeword syncs before its vote in any round. It syncs the outcome too, or after a boot the round would be pinned as one that may have sealed.

**The test.** `test_its_codewords_are_durable_by_the_vote_and_its_outcome_by_the_end` in `tests/mote/test_spreading.py`.

**What it cost.** Two syncs in such a round, as in one that seals.

**Since 0.3.0.** Every write of a stream is synced. `test_a_share_of_a_page_that_cannot_seal_outlasts_a_power_cut_at_once` in `tests/mote/pages/test_page_guards.py` tells this history.
