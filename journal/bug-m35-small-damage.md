# Small damage cost much more than it hit

**Who found it.** Independent tests of the store and of the project's suspects, on real daemons.

**How it showed.** One worn block ended a mote. One unreadable byte hid 38 readings. Two lost blocks of a large flash took 1,308. An unused bad block stopped an upgrade.

**The cause.** The store could not tell a bad block from a failing chip, so it tried the same place for ever, or gave up the block. A file's flash wrote a failed block again at each sync. A boot looked at four blocks of a segment. The daemon wrote nothing while any used block was unreadable.

**The fix.** A call that fails while another segment works, and then fails again, raises `BadBlock`. Writers pass over that block, and a worn segment is set aside and tried each hour. Readers take what they can of it, in pieces of 64 bytes.
A segment that cannot be read is never erased, and nothing settles past it, so its readings come back if it does. The daemon therefore logs on. A boot that misses the end of a stream looks at every block.
An upgrade goes on without worn blocks and unused unreadable ones, and puts nothing in them. The marks count the readings' segments, so the loss of a whole one is told to the drone.

**The test.** `tests/store/test_damage.py`, `tests/device/test_failing_flash.py` and `tests/device/test_worn_flash.py`.

**Faults of the first fix.** An independent test of it found six, of which three were new losses.
- A boot took unreadable blocks at a stream's end for unused, and erased them once the error had passed. They are now skipped.
- A visit moved `fetched` past a segment that could not be read, so no flight got it when it came back.
- A block whose opening had failed halfway shared its number with the sound one, and won the tie at the next boot. One with no entries now loses.
- Two worn blocks could leave the registers no segment, and all making of room wrote to them first.
- The register of seals held eleven readings, and never emptied beside an unreadable byte. It now holds rows.
- A file reports a bad block at its sync, and not at its write.

The first of those mends brought a worse fault. It skipped to any unreadable block, even a blank one, and the registers were then read from the three blank blocks before that. They are now read from the last three that exist, and a boot skips only if the newest block that it can read has a successor.
The same test found that unreadable blocks cornered the registers too, and stopped the hourly check of pages.
A mote that can read none of its registers writes nothing, and refuses readings aloud. Every stream skips the numbers that an unread segment may have. Pages and readings do so whatever the block before says, since a bad one names no successor. An unread segment may itself follow such a gap, so the marks are saved at once after one.
If a number is given twice even so, the pending readings of the segment that loses it are moved before it is erased. Pages that lose theirs count as a lost block.
Still open, and not tried: readings that cannot be read while their neighbours are spread pass for spread.

**A misreading passed for lasting damage.** An independent test of the mote made one sector read wrong, with no error, while a backlog sealed. Seven readings then never sealed and had no fate, because `settled` stopped only at a read that failed.
It now stops at any damage, and the mote counts the pending readings behind that again each hour. `tests/store/test_misreads.py` misreads each sector in three ways, with a boot during it, after it or never.
Lasting damage therefore holds `settled` until its segment is erased, and each boot tells the seals since then again.
The sweep found what is left: a boot that misreads the stream's last sector takes it for a torn write. To stop at those too would put that cost on every power cut, and would not help where the sector reads blank.

**What it costs.** A bad block can take a 64th of the room. If it is the last free segment of a full flash, one reading is refused. An unreadable block that 0.3.0 had used still stops the upgrade. At first it did not, and a review showed that a passing error then lost a pending reading for good.

**Later mends.** A bad block stopped a new mote's very first start. Its one block of registers now goes into the first of nine places that takes it.
An independent test found a mote `behind` for over a window beside an unused bad block: the numbers that its next segment left out looked like a new loss. The link across them now says that they are none.
To leave the gap at the boot would have wasted a segment at each restart, and to leave none would have cost the shares of a block that came back. Both are in `tests/device/test_first_bad_blocks.py`.
