# Known damage counted as new once a part of it had been erased

**Who found it.** Two independent tests, of the core and of the store, with real daemons.

**How it showed.** A mote had a flipped bit in each of two blocks, was `behind` for a window, and then `current`. Its log dropped the first block. After a plain restart it was `behind` for another window.

**The cause.** A state keeps one checksum of all damage that is known. It went on counting the block that was gone, so the next boot found another sum.

**The fix.** When a block with known damage is dropped, the log is read as a boot would read it, before and after. If it had no other damage before, the new sum is saved.

**The test.** `test_known_damage_is_no_news_once_a_part_of_it_is_erased` in `tests/mote/test_aged_store.py`.

**What it cost.** Two more reads of the flash for each such block. A power cut between the erase and the save, or a read that fails, still makes the next boot take it for new, which is safe.

**Since 0.3.0.** It cannot happen: a mote keeps no checksum of its damage. The drone finds each loss where it lies in the stream, and the next visit there dates it. `test_damage_that_a_visit_has_dated_is_no_new_loss_at_the_next_boot` in `tests/store/test_standing.py` has the restart.
