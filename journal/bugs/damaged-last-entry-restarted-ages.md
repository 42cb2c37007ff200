# Damage to a block's last entry put every expiry off by up to a window

**Who found it.** An independent test of [the fix for foreign blocks](foreign-blocks-expire-early.md), with a real daemon.

**How it showed.** Two bits flipped in the last entry of an old block, and the mote restarted. Its first pending reading expired 10.7 hours late, in a window of 12. With the same flips two entries earlier it was 0.4 hours.

**The cause.** The next block's link names that entry, so it did not fit. The boot took the later blocks for another history's, and began every pending reading's window anew.

**The fix.** If a block was finished and its end is damaged, that explains the link. It is then a gap like any other.

**The test.** `test_damage_to_the_last_entry_of_a_block_is_not_taken_for_another_history` in `tests/mote/test_set_back.py`.

**What it cost.** Foreign blocks go unnoticed if the very entry before them is damaged too. A link that really is broken still began the ages anew at each boot that found further damage, which was [mended later](m15-known-link-restarted-ages.md).

**Since 0.3.0.** `test_damage_to_the_last_entry_of_a_block_begins_no_window_anew` in `tests/mote/test_ages.py` tells this history. A reading now expires only for room. A boot leaves out the time since the last sound state, which here put that off by up to three hours.
