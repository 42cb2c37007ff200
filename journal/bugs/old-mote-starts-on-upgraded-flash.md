# An earlier program started on a flash that had records of format 4

**Who found it.** An independent test of the upgrade to format 4, with real daemons.

**How it showed.** The earlier program was put back an hour after the upgrade. All six daemons started, took the new records for damage, and went on sealing.

**The cause.** Only a block's header names the format, and an upgraded mote went on writing in the block that it had.

**The fix.** The store closes a block of an earlier format before it writes, once it has its spare blocks. A block that a power cut left with no entry takes one record first, since the next block's link must name one.

**The test.** `test_the_first_write_after_an_upgrade_marks_the_flash_for_good` in `tests/formats/test_versions.py`.

**What it cost.** The rest of one block, once.

**Since 0.3.0.** An upgrade rewrites the whole flash, so no block keeps an earlier format's header. `test_a_release_that_lacks_this_store_sees_a_later_format` in `tests/store/test_streams.py` holds the new header to that.
