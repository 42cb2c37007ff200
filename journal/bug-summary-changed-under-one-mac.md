# A summary changed its layout under one MAC, and refills stopped for good

**Who found it.** An independent test of the store, with real daemons of two commits of format 4.

**How it showed.** Six motes were upgraded in turns. Every serial jumped to its maximum, and long afterwards a mote that had been down got none of the nine batches that it had missed.

**The cause.** `Summary` had gained fields before its entries. A new mote read an old one's two integers out of step, and took a nonce for a serial. With all serials equal, no copy finds a place.

**The fix.** Messages between rounds have a new purpose for their MAC, so the two programs ignore each other, as those of two formats do.

**The test.** `test_a_summary_in_the_first_layout_of_format_4_is_not_read` in `tests/mote/test_repair.py`.

**What it cost.** Motes of earlier commits of format 4 share no round with later ones, so they too are upgraded together. Serials that have already reached their maximum stay there.
