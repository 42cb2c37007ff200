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
Readings that could not be read while their neighbours were spread passed for spread. That is [mended with M21](m21-neighbours-take-turns.md).

**A misreading passed for lasting damage.** An independent test of the mote made one sector read wrong, with no error, while a backlog sealed. Seven readings then never sealed and had no fate, because `settled` stopped only at a read that failed.
It now stops at any damage, and the mote counts the pending readings behind that again each hour. `tests/store/test_misreads.py` misreads each sector in three ways, with a boot during it, after it or never.
Lasting damage therefore holds `settled` until its segment is erased, and each boot tells the seals since then again.
It did not slow the long tests: six months took 513 s against 518, and the power cuts 64 to 68 s against 63 to 64, in one run of each on a busy machine.

**A misreading while room was made lost readings for good.** That was suspected by reading, and repeated in all 12 cases of `test_no_misread_reading_is_erased_to_make_room`. A move copied what it could read, and erased the rest.
A segment with damage after `settled` now stays until it is the oldest and has left the window. A move must also find as many pending readings as a first pass did, and no count in RAM may say that there are none.
So lasting damage can hold a segment for a window, and a full mote refuses that much sooner. A move that a power cut has interrupted is finished whatever it reads, since a torn erase looks the same.

**A boot that misread the newest readings** took them for a torn write, and wrote over them if they read blank. If the marks name a reading that the boot cannot find, it now closes that block with a broken link, so that every reader sees damage there.
Drawn histories (`tests/store/test_passing_faults.py`) then found one more: the end of a block whose successor has been erased has no header to vouch for it. Such a block is now doubted unless it is full. After that 300 seeds lost nothing.

**Registers that stay unreadable** stopped the logging for good. After three hourly tries they now count as lost, as if erased, and the mote logs on with its clock and roster in doubt. To do so at once would let a passing error cost the mote its new key.
Two blocks that the registers had left, but that were too worn to erase, made every boot distrust its marks. Only the blocks that are kept can now show damage. A flash that is all noise passed for a wiped one, and is now told as damage too.

**Faults that an independent test then found,** on real daemons. Their tests are in the same files, and in `tests/device/test_worn_flash.py`.

| fault | fix |
| --- | --- |
| A flash that is a file wrote a whole block back, with whatever it had just misread | It writes only the bytes that were programmed |
| A block that one boot misread counted as free, and was erased next | A boot that misses a segment of readings uses the likeliest places last, and looks at each again before it does, and hourly. Pending readings that it finds are moved. Sealed ones are not |
| The hourly count stopped at the oldest pending reading, and so missed a later segment | After any damage it goes to the end. A segment in which a boot found damage is read whatever its count, or its readings passed for spread meanwhile |
| A segment expired while a sector was misread, and those readings were never told | One such segment at a time is set aside for up to three hours |
| Registers that came back displaced the newer ones, with their key and clock. That came with the three hours | The new ones are numbered above any old one |
| Registers that came back in part kept the mote from logging for good | The three hours end either way |

**Faults that a later one found.** The tests are in `tests/store/test_misreads.py` and `tests/store/test_lost_registers.py`.

| fault | cause | fix |
| --- | --- | --- |
| A block that was misread through two boots was erased | Only RAM knew that one was missing | The register `MISSED` says so, until one boot has used every free place |
| If it came back at a boot, its readings never sealed. The test of the first showed this | `settled` had passed it | That register has what had settled by then, and each boot looks for pending readings from there |
| The first boot after 0.4.0 erased a misread block | That release's marks count no segments | Any free place that is not blank is then suspected |
| Old settings won after a second spell | Two histories within 60 days began at one block | A history begins at a block for each 4 s of the newest stamp. A visit opens a block of pages if the registers are near that number, so the next history begins above them |
| So did misread ones | Only unreadable ones began a history | Every boot that finds data and no registers does |

To hold `settled` back, as beside an unread segment, would have made each boot tell months of seals again. To save every segment's place would find a block that reads as blank, but costs sound motes a write for each segment. Neither was built.
At first the block of pages was closed at the boot, which the next restart forgot.
While `MISSED` is set, each boot reads the free places and the readings since the loss once more. A visit soon after a loss of the registers can waste the rest of a block.

**What is left.**
- Old registers that come back at the very boot that cannot read the new ones look like the only ones.
- A second history can still rank below the first, as an independent test of the mend showed. Time resumes from the stamps of segments of pages and readings, and the first may have begun from a later block of a large segment. Those of rosters and copies no longer count.
- A boot that has lost its marks has no count of segments, and writes over one that reads as blank. Until the same test, it erased any that it misread.
- A full mote that opens a block which is still misread needs another at once, and has made room for only one. It refuses that reading with "the flash is full".
- The first boot after 0.4.0 cannot tell a block that reads as blank from a free one.
- A full mote may need the place of a block that is still misread. And when it moves the pending readings of its oldest segment, after their window, it drops those that it misreads, untold.
- A missed block that comes back in part is erased once that part has been copied.
- One boot that misreads the registers now costs them, since its empty ones outrank them before any visit. That came with the mend, and they used to come back. It stays because the mote then marks its readings and says what it doubts, while an old setting that won misdated them unmarked. A large flash can lose its key too, and then seals nothing until a flight.
- Those three hours of refusals, which begin again at each restart.
- Readings of the two minutes before a restart are not yet in the marks. If that boot misreads them, they are just what a torn write leaves, or a write that never began. To mark each at once would double the writes.
- Over eight rows of seals that their own flags cannot take. A row cannot span damage, or it would seal what was only misread. To move the readings would erase sealed ones that no drone has fetched. A larger register only moves the limit. So they wait.

**What it costs.** A bad block can take a 64th of the room. If it is the last free segment of a full flash, one reading is refused. An unreadable block that 0.3.0 had used still stops the upgrade. At first it did not, and a review showed that a passing error then lost a pending reading for good.

**Later mends.** A bad block stopped a new mote's very first start. Its one block of registers now goes into the first of nine places that takes it.
An independent test found a mote `behind` for over a window beside an unused bad block: the numbers that its next segment left out looked like a new loss. The link across them now says that they are none.
To leave the gap at the boot would have wasted a segment at each restart, and to leave none would have cost the shares of a block that came back. Both are in `tests/device/test_first_bad_blocks.py`.
