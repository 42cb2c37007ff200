# M6: a block that went back to an earlier content passed for whole

**Who found it.** The flash log's own page admitted it. An independent test of the known weaknesses then showed it on real daemons.

**How it showed.** One block of a mote's flash reverted while the mote was down, or an old backup was copied over the start of the file.
The next round cleared that boot, the mote was `current` without its codewords, and about 30 of 80 sealed readings were missing from `complete` hours.

**The cause.** A block was judged by itself. Every prefix of a block is a sound block, and the last vote lay in a later one.
The same mistake was in three more places:

- The newest block could go back to before a compaction, whose originals were erased. The log then looked merely rolled back, and the vote was left without its codewords.
- A header of an earlier lap counted as that block's header.
- A block that had been dropped could come back, join the log, and take the room that compaction needs.

**The fix.** The blocks vouch for each other, by links. A block's first link has a checksum of the entry before it, and a drop is a link that names the new oldest block.
A block that lacks that entry is lost, and so is one that is missing with no link to drop it. The store treats both as it treated a lost block.

Asking only for the next mark of each block was the cheaper way. It misses the newest block, a copy that stops inside a block, and a block from before a rollback.
It is used for blocks that were written before links.

**The tests.** `tests/mote/test_reverted_blocks.py`. It also mixes two ages of a flash, by blocks and by sectors, and requires that each mixture is either damaged or holds all that its last vote stands for.

**What it cost.** Two entries of 13 bytes for each block, which the log's slack covers, so the capacity is as it was. In 400 rounds on one store, erases rose from 195 to 199, and programs by 2%.
A drop no longer writes a first mark or zeroes the headers, so all operations together were as many. The format changes: older programs cannot use a flash with links.
250 images that c4ef9a75 left after power cuts all opened with every record and no damage.
A drop from a log that is quite full has no room for its link, so a boot before the next link takes that block for lost.
