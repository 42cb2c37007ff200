# M35: an unreadable block stopped the upgrade

**Who found it.** A test of the project's suspects, on real daemons. It was also listed as K7.

**How it showed.** A daemon would not start on a flash of 0.2.0 or 0.3.0 with one used block that could not be read. It told the operator to copy the flash with `dd`, which gave that block up for good.

**The cause.** The upgrade read the former flash once, and then erased it. [A first mend](bug-m35-small-damage.md) went on without the block, and was undone because an error that passed had then lost a pending reading.

**The fix.** The upgrade goes on, but first writes `unread.img`, with the former flash as far as it was read and the numbers of those blocks. The flash refuses to erase a block that the file names, so the store takes it for worn.
A daemon already starts anew when a bad block reads again. That start puts the block into the saved image, adds the readings that are new to it, each with its seal, and only then lets the block go.
The owner's name may be in the unread block, so a flash whose readings are all another mote's is refused.

**Faults of that fix.** An independent test of the mote found two. The daemon called those readings `unknown`, and now says to ask again. And if that start found no room, nothing tried again. The running daemon now does.
The same test found that a sector which was misread, with no error, was erased with its readings. A block that looks damaged is now kept too, until it reads whole. So lasting damage costs that block for good, and the daemon then calls no fate `unknown`. None is kept if that would make over eight, and a misread that looks like a torn write or a blank is not seen.

**Options that lost.**
| option | why not |
| --- | --- |
| No file: take in any former block that is found beside today's | A block that cannot be erased would be taken in at every start, and the seals of its readings are in other blocks |
| Rely on the store, which erases no unread segment | It takes one whose header reads, and is former, for free |

**The tests.** `tests/upgrade/test_unread_blocks.py`, with a cut at every write of the upgrade and of the taking in.

**What it cost.** 256 KB in the mote's folder while a block is unread. Only readings come back: the block's codewords, and a key or a roster in it, are lost as by any damage, and a mote vouches for nothing from before its upgrade.
A reading whose seal or expiry was in the block is pending again, and so is one in it that had expired.
Over eight unreadable blocks still stop the upgrade, as a fault of the whole chip. So does a flash of which no used block can be read, since nothing then shows which release wrote it.
