# Thin shares on real daemons

## The problem
The store for a month ran only in the testbed. The daemon, its co-processor's port and its file of the clock's setting reached into the old `Store`, and its flash adapters knew one size and one layout.

## The design
- `device/hosted.py` says what a daemon asks of a running mote. Both motes have it, so the daemon has no branch on the protocol.
- `device/stores.py` says what it asks of a flash before any mote has booted on it: which store, whose, which records a block has, and whether a bad block may be in use.
  It reads a thin flash one block at a time, since an entry's checksum depends on its stream and not on the size of a segment. So it knows the owner of a flash that was made for another size.
- A block that cannot be read stops all writing only if the pages or the readings are not whole without it. At first any did, which a blank one does not do to the other store.
- A first image is always 256 KB. At the flash's own size, 3,000 images of 16 MB would have been 48 GB.

## The files beside the flash
| file | on a thin daemon | why it stays |
| --- | --- | --- |
| `fates.txt` | not needed for any reading that the flash holds, which is asked last | Nothing else remembers an erased reading |
| `clock.txt` | not needed for a right time: the drone hears that a setting is in RAM alone, and corrects or marks the readings | It appears only while the flash fails, and then spares them the mark. To drop it for one store would be the daemon's only branch |
| `radio-lead.txt` | unchanged | It is about the co-processor's clock, and not about the store |

Two ways to drop `fates.txt` were weighed, and neither was built. A register of runs of sealed numbers has room for about 30 boots, so a board that restarts daily would forget after a month what the file never forgets.
And to call every erased reading sealed would be false for one that a rollback or damage took.

## Times
A thin mote told the drone no run of stamps, so nothing was corrected, and at 1970 every reading had the same time. It now shares `Stamper` with the other mote. Three things differ.

- Its salt is its number, which a refused offer leaves to the next. A run that counted the refused one would put its correction on a reading taken after the visit. So a salt counts only once it is used.
- A clock outside the survey marks its readings even on a first boot. The other mote clamps those, and they have no time.
- It keeps one visit, so it cannot tell by visits when a run is a window old. It tells the run for a window from the first visit that finds it ended. The first try counted from the last reading, and lost the times if the first flight came after the window.

## Forty daemons
On UDP at 120 times real time, with k = 24, a quorum of 28, a window of 720 hours and 512 KB. A batch has three symbols, of which a mote stores 30 bytes. Payloads were random, and low ids busier. One run:

| then | accepted | seen sealed | of those, not home | verdicts |
| --- | --: | --: | --: | --- |
| daemons are killed one at a time in the midst of a submission, for 2.5 hours; a flight at hour 4.3 | 129 | 107 | 0 | hours 1 to 4 `complete` |
| all restart; a flight at 6.7 | 186 | 176 | 0 | 1 to 6 `unconfirmed`, as promise 4 allows |
| at 8.4 all go back to 4.4, and are flown; 12 die; a flight at 13 | 298 | 275 | 14 | 9 to 13 `complete` |

The 14 sealed between the last flight and the rollback, and their hours are `unconfirmed`. No value was wrong.
The run before it had no hour `complete` at 4.3. A visit cut the heads out of entries in place, and the stream then took its own links for broken. That was mended elsewhere before the cause was known here.

## The old bugs
Each history is in `tests/device/test_thin_histories.py` or `test_thin_daemon.py`, mostly on six motes that are provisioned and flown as devices.

| bug | on thin |
| --- | --- |
| M1, M2, M3, M6, M8, M9, M10, M12, M16, M19, S9, L5 | do not show |
| M15 | A fast clock with a full flash still expires a reading early. A disk that takes no writes loses only the fates of erased readings, and a lone mote holds over 2,000 where it held 960 |
| M21 | It showed even where the old store passes, when all holders were replaced. Readings now go again, once a window at most, when most neighbours are new, which also mends the old open case of holders replaced in turn. The neighbours are on flash, since in RAM a restart lost the reading. It stays if only distant holders are replaced, which no source can see, or the flash has used half of its spare room |

## Refilling
A mote cannot make its own share again without decoding the page, so it copies a neighbour's. Three ways to tell what it lacks were weighed, and only the last was built.

| way | why it lost, or won |
| --- | --- |
| read the neighbour's stream, as the drone does | Each restart would cost an exchange for each record, though nothing is lacking |
| send a Bloom filter of the pages held | One exchange when nothing is lacking. But it misses pages by chance, and a new kind of frame renumbers all that follow it |
| **list names, in the frames of the old repair** | Nine names to a frame, and no new format |

Among 64 motes at k = 40 with 10% loss, 52 calm hours sent no such frame. A wiped mote then had 53 pages, of 9,980 bytes, 17 minutes after its boot, for 295 frames in all. That was one seed.

The first plan gave copies to the flight's decoder under their owners' ids. But a batch is settled once three motes agree, and one captured mote could then be all three, and leave readings out for good.
So copies go into a decoder of their own, from which only readings are taken.
A mote that was cut off did not refill at first: it had used up its tries while alone, and the rounds after the healing gave no sign. Now the first sealing round after one that could not seal is a sign too.

## What the fuzzers found
In 800 images and 40 sieges, four crashes, all behind a sound checksum: a reading's record that is too short, a header whose block or whose time would overflow, and a count of ids over 32 bits.
After the mends, 2,400 images and 12,000 requests found none.

## What an upgrade will need
- `StoreLayout.is_on` tells the two stores apart, and `prepare_flash` is where the one is refused by the other. A flash that has both must become a third case, which goes on with the move.
- Blocks of the two stores can lie side by side, since each ignores the other's. But the new store erases any block that it does not know as soon as it wants the room, and the old one takes a full flash.
- The owner's record and its life must be kept, or the drone takes every mote for replaced. So must the clock's setting with the last visit's time, the keys, the roster, the count of ids and the refusals.
- A first image's mark of deployment must not be written, or the next boot passes for a first one.
- Pending readings have their MACs, so they can be copied as they are. Their salts are no numbers, and the drone must not read gaps into them.
- `protocol` and `flash_bytes` are under the survey's MAC and each mote's checksum, so both files must be made anew. The file of a flash must grow only after the move.
- A survey with a quorum of three gains nothing: six motes at k = 28 hold 56 hours, where the old store holds 58.
- Release 0.3.0 looks for a newer format only in the first 256 KB. On a larger chip that part may be blank, so only the format of `mote.toml` then stops it.
