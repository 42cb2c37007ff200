# Blocks of another history made a reading expire early

**Who found it.** The aimed torture with [wear](../../docs/simulate.md#search-for-failures).

**How it showed.** A mote was rolled back, and accepted a reading. Then three of its later blocks went back to what they had held before the rollback, as when a backup is restored in part.
The reading was reported as expired after 2.5 hours of an 8-hour window.

**The cause.** The boot saw that a link was broken, and discounted the time between the states on either side. But the states after that were of the other history, and their hours counted towards the reading's age.

**The fix.** Nothing on flash tells such blocks from a true continuation behind a block that has reverted. So at the boot that finds a broken link, pending readings begin their window anew, by the record of a set-back.
A block that is merely blank, and that the one before had marked as in use, is treated as before.

**The test.** `tests/mote/test_set_back.py::test_blocks_of_another_history_expire_no_reading_early`.

**What it cost.** After a block has reverted, an expiry may be told up to a window late. The readings stay pending meanwhile, and may yet seal. No frame or record has changed.
