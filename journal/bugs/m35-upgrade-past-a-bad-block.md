# M35: an unreadable block stopped the upgrade

**Who found it.** A test of the project's suspects, on real daemons. It was also listed as K7.

**How it showed.** A daemon would not start on a flash of 0.2.0 or 0.3.0 with one used block that could not be read. It told the operator to copy the flash with `dd`, which gave that block up for good.

**The cause.** The upgrade read the former flash once, and then erased it. [A first mend](m35-small-damage.md) went on without the block, and was undone because an error that passed had then lost a pending reading.

**The fix.** The upgrade goes on, but first writes `unread.img`, with the former flash as far as it was read and the numbers of those blocks. The flash refuses to erase a block that the file names, so the store takes it for worn.
A daemon already starts anew when a bad block reads again. That start puts the block into the saved image, adds the readings that are new to it, each with its seal, and only then lets the block go.
The owner's name may be in the unread block, so a flash whose readings are all another mote's is refused.

**Faults of that fix.** An independent test of the mote found two. The daemon called those readings `unknown`, and now says to ask again. And if that start found no room, nothing tried again. The running daemon now does.
The same test found that a sector which was misread, with no error, was erased with its readings. A block that looks damaged is now kept too, until it reads whole. So lasting damage costs that block for good.

A later independent test found three more, which `tests/upgrade/test_misreads.py` shows.

| fault | cause | fix |
| --- | --- | --- |
| Seven readings that were sound on the old flash were destroyed in the new store | A program is combined with what the flash reads, and nothing was read back before the old image was deleted | Each block is read back. One that differs counts as worn, and the image is made again without it. Over eight stop the start |
| Old damage passed for a failing flash for good | Each refusal to erase the kept block counted as a failure, and every unknown fate was "the flash failed" | The flash raises `BadBlock`, which the store does not count. A sensor is told to ask again only for a window |
| The oldest block was erased, and all of nine | Only gaps in the ring were kept, and none if there were too many | Any block that is not blank and may be of the ring is kept, as are blank gaps. Of too many, the newest eight are |

To give a kept block up after a window would have freed its room, but lost its readings to a longer misreading.
A ninth block is still erased, since each that is kept takes room from sound readings. So is one that misreads just as a sound ring might look: a blank oldest block, blank last records, or any but the first of several blank newest blocks.
To keep blank gaps made a flash that had been replaced wait for a block of the old one, as an independent test showed. A block that has become blank is now let go. One that always was stays withheld, but no sensor waits for it.

**Options that lost.**
| option | why not |
| --- | --- |
| No file: take in any former block that is found beside today's | A block that cannot be erased would be taken in at every start, and the seals of its readings are in other blocks |
| Rely on the store, which erases no unread segment | It takes one whose header reads, and is former, for free |

**The tests.** `tests/upgrade/test_unread_blocks.py`, with a cut at every write of the upgrade and of the taking in.

**What it cost.** 256 KB in the mote's folder while a block is unread. Only readings come back: the block's codewords, and a key or a roster in it, are lost as by any damage, and a mote vouches for nothing from before its upgrade.
A reading whose seal or expiry was in the block is pending again, and so is one in it that had expired.
Over eight unreadable blocks still stop the upgrade, as a fault of the whole chip. So does a flash of which no used block can be read, since nothing then shows which release wrote it.
