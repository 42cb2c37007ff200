# M21: a pending reading is not spread again when others take its holders' place

It [is open](../README.md#known-issues).

**Who found it.** An independent test of the store, with real daemons.

**How it showed.** While nothing could seal, a mote spread 30 readings to two others, which died. Four more then shared its rounds for ten hours. It died too, and none of the 30 came home.

**The cause.** A source knows only how many motes a round had, and not which. Five are not a quorum more than three.

**What was tried.** Spreading again more readily [floods the flash](bug-spreading-again-flooded-the-flash.md), and loses the readings of motes that are already dead. Rounds do not name their motes.

**The test.** `test_a_reading_goes_again_when_others_have_taken_the_place_of_its_holders` in `tests/mote/test_aged_store.py`, which is expected to fail.
