# A mote that has lost whole blocks

**Problem.** At commit 5b7ad6f a boot took the log to be the blocks from the lowest number that it found to the highest. So a lost oldest block looked like one that had been dropped.
The mote saw no damage, the next round cleared its boot, and it was `current` without the block's codewords. With the last 100 motes of a tongue of 300 struck so, a quorum of
`current` motes failed to decode 261 sealed readings. On three real daemons, the hour of a missing reading was called `complete`.

Tests written for the other ways to lose a block found three more faults at that commit:

| lost | what went wrong |
| --- | --- |
| the newest block, while down | Compaction had moved codewords into it. The vote for them survived in an earlier block, and the next round cleared the boot |
| a block opened since the last scrub, while running | It was blank at both scrubs, so its checksum was the same, and its codewords were not read |
| the block being written, and those before it, while running | The mote wrote on in a block with no header. The next boot did not find the readings that it had accepted since |

**Options.** Only the last was built. The others were weighed on paper.

| way | cost | flaw |
| --- | --- | --- |
| each header names the oldest block | 4 bytes a header | out of date at the next drop, and says nothing of the newest |
| the state record names the oldest block | a state record at each drop | the record may be what is lost, and says nothing of blocks opened after it |
| the state record sums the codewords held | a sum to keep through every eviction | the same |
| a superblock | two of 64 blocks, and their wear | it can be lost too |
| a mark in the neighbouring block, at each end | two programs and two syncs in a block's life | a mark is one byte |

**Choice.** The marks (docs/flash-log.md of 0.3.0). They are the commit markers of the two headers, which nothing read, so the flash holds as much as before.
A lost block at either end stays in the log until it is dropped. So every loss is one case, a block of the log with no header, and no power cut can remove the evidence before the state records it.
Two rules went: that more than one orphan block is damage, and the search for a newest block by its entries' checksums. A lost block in the middle is now news at one boot, where it was at every boot.

The running mote needed two small changes: a write marks its block for the next scrub, and nothing is written into a block that has no header. The second costs a read of 10 bytes for each record.

**Wrong guesses.**
- That to lose the newest blocks is a rollback, which every boot suspects. A rollback also brings back the blocks that were dropped since, and this does not.
- That the next mark can be programmed as a block is opened. A power cut between the two would leave it undone for good, so it comes before the block's first entry.
- That blocks drawn at random would do for the tortures. A whole quorum must lose the same hours, so `corrupt` also has `place`.

**Left as it is.** A running mote does not write its keys or its clock's setting again when their block is lost. Compaction does so when it reaches that block, and a boot before then is a rollback.

## What the tortures find
| mote | torture | seeds | failed |
| --- | --- | --- | --- |
| without the mend | aimed | 28 | 12: the oldest block, and 41 `current` motes blind to a batch. 25: votes for codewords in a block with no header |
| without the mend | plain | 24 | 23: votes for codewords in a block with no header |
| without the mend | plain, chosen because a third of the basin loses its oldest block and boots | 5 | none |
| with it | aimed | 29 | none |
| with it | aimed, with upkeep | 60 | none |
| with it | plain | 28 | none |
| with it, and losses dated by visits alone | aimed | 71 | none |
| the same | aimed, on the cc2420 | 14 | none |

The 28 and the 29 aimed seeds were of a first draw, which did not yet favour the end of the first window. Seeds 1 to 10 of a first plain draw, with no patch of a third, found nothing without the mend.
The plain torture has not found the lost oldest block. The likely reason is that its motes refill from their neighbours before a flight comes.
