# What an upgrade may erase

## The problem
An upgrade from 0.2.0 or 0.3.0 reads the whole flash, and then erases it. A block that was misread was lost with its readings (M35).
Release 0.5.0 kept up to eight blocks that the ring's structure showed to be damaged. Its own tests listed what was left: a ninth block, the oldest block, several of the newest, and a block's last records, if those read as blank. And `unread.img` outlasted a replaced flash, since a blank block still looked missing from the ring.

## The options
| option | why not |
| --- | --- |
| Keep the whole old image until a flight has fetched everything | The image is made by the same read, so it has the misreading too |
| Upgrade only after a flight | The flight reads the same flash, and a mote that no drone can reach would never be upgraded |
| More rules from the ring's structure | A log whose last records read as blank is a sound log that is a little shorter. No rule can tell |
| Read twice | A fault may last the whole start |
| **Write a bit, and read it back** | Chosen |

## The rule
A block is erased only if each of its entries passes its checksum, and a bit that is cleared where its entries stop reads back as cleared. All others are kept, and tested again at each start.

The bit is in the commit marker of the entry that would come next. If an entry is hidden there, its marker is already zero, so NOR flash is unchanged. In a file the marker is overwritten, but the entry's checksum does not cover it. If nothing is there, the bit looks like a torn write, which every release passes over.
Clearing the whole marker would have turned a power cut in mid-test into damage.

The rule looks at one block at a time, and `damaged_blocks` with its five cases is gone. A replaced flash needs no rule, since its blank blocks pass the test.

## What the drawn tests showed
Of 306 histories with up to three misread starts and power cuts, 15 failed at first.

- In six, so many blocks were kept that the new image no longer fitted, and sealed readings were dropped to make room. I had guarded only pending ones. The upgrade now stops, with nothing erased, if the kept blocks would cost any reading or any page of the window.
- In the other nine, a later start misread today's store while it took a kept block's readings in. Most went with the store's own new rules. One was the upgrade's: with all of today's blocks misread, the kept ones passed for a former flash, which was upgraded again.

A power cut while a kept block was being erased also left it looking damaged for good, so the file now says that it has been taken in.
Of 330 histories on the new store, 327 then gave back every reading. In one, 21 readings still waited in their blocks for room. In two, the store's own test for a blank end fell inside a hidden record, and spoilt it. The store no longer tests there, and both are among the seeds of `tests/upgrade/test_misreads.py`.

A misreading that hid every block in use made the flash pass for a blank one. The format of the settings now says that an upgrade is due.

## Costs
- The first start makes 64 more writes of one byte.
- A block whose last write was torn, with nothing after it, is kept for good, since that looks like a misreading. It takes a 64th of the flash until the operator gives it up.
- A kept block's readings come back, but not its codewords, nor a newer key or clock setting. The mote doubts its roster and its clock if those may be hidden, until the next flight.

## Kept blocks and the probe for hidden settings
A boot whose roster has no block probes the free segments, in case newer settings are hidden in two of them. A kept block refuses every write, so it failed that probe.
The boot then doubted its settings, and spent its last free segments on recording that. In two of 27 drawn histories, 21 readings waited for room, and a segment of 42 readings was erased for room.
The first mend trusted any block that the daemon withholds. A second reader showed that a restored `unread.img` could then bring an old key back, so that mend was taken out.
Now a block is trusted only on its own evidence: its stamp passes its checksum, and is of a format that had no segments. A kept block that is misread still makes the boot doubt its settings.
Such a block was also left among the worn ones after it had been freed. So the upgrade tries those again before it adds a block's readings.
