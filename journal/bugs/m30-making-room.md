# A kill while making room lost readings, or stopped the logging

**Who found it.** An independent test of the store, on real daemons.

**How it showed.** One kill just after a block was opened erased 45 pending readings of the window, untold. One among the copies of a move made the mote refuse every reading from then on.

**The cause.** A boot guessed from the newest record how far a move had come, and took an original for a copy. It reckoned the rest at 86 bytes each, gave up, and let new readings take the room. Nothing could then expire, since an old segment still had a sealed reading.

**The fix.** A reading is left behind only if the same record has been read further on. The boot's walk over the pending readings finds where such copies begin, so it takes no register, and works on a flash of 0.4.0.
A move is finished before any new reading, by the records' true sizes. If torn writes have used up its room, the segment that has only its copies is erased, and it begins again. Sealed readings that cannot be reached hold up no expiry.

**The test.** `tests/store/test_moves.py` cuts or fails each write of a move, cuts again in the recovery, and logs on. On the larger chip it samples the copies. `tests/upgrade/test_full_flashes.py` opens flashes that 0.4.0 left half moved and stuck.

**A wrong guess.** A register that names the move seemed simplest. It would have been one more position that a lost block makes false, and no help to a flash that is already stuck.

**What it costs.** A stuck flash of 0.4.0 has no free segment, so it refuses one more reading, and expires one segment of old pending readings to get going.
