# What the flash records for a late seal

[The late seal](late-seal.md) asks three things of the store. A leader must find the open pages and their bounds. A voter must read their shares back and leave a record.
A source must be able to erase a held reading, and still learn of its seal. The limits were fixed RAM, no cost in fair weather, and a busy source that lasts 720 hours on the 21 KB that its flash has to spare.

## The bound of an open page
| option | bytes a page | why |
| --- | --: | --- |
| in each share's record, with the ids and the plan | 7 | The first design. Every reader of a share would have to change, the drone's heads and rows too |
| **a record of its own, written when the bound changes and once in each block** | 9, or 0 if it repeats | A share's record stays as it was. The mote leaves these records out of what it gives the drone, so motes with the same pages still have the same sections |

A wrong bound would make a wrong seal. So a bound holds only to the end of its block, or to the first bytes that cannot be read, and each boot writes it again. The ids and the plan serve only top-ups, which are not built, so they are not stored.

RAM has no table of open pages. A vote reads backwards until eight pages in a row are older than its list, and then forwards once. A leader with a slow clock can end that search early only by leading eight rounds in a row, and the cost is an exception.

## Receipts
| option | bytes a page | why |
| --- | --: | --- |
| one record for each page, with its name | 22 | That is 35 KB in 720 hours |
| one record for 16 pages | 9 | The first design. A reading is held only seven hours later, a reboot sends those hours again, and the 16 pages share one flag |
| a mark in the reading's own entry | 0 | It goes with the reading, and NOR flash cannot take it back |
| **one record for each page, which leaves out what the entries before it say** | 9 | It is durable at once. It takes its name from the share before it, and its numbers from the receipt before it |

The price is that damage voids the later receipts of its block. Their readings are then not erased, and go again. Those that were already erased stay `held` for their sensor.

A seal is a further record with a checksum, for a whole list. A flag alone would let noise in one byte seal readings. If the flash has no room for that record, the flags stand in for it.

### How a receipt names a reading
Positions change when a reading is moved, and an id takes 14 bytes. So a receipt has ranges of the readings' numbers, which count up within a boot. Two traps came with that.

- **Two boots can draw the same numbers.** For one reading the chance is the number of held readings over 2³⁵, about 2⁻²², where the promises allow 2⁻³². A boot now draws again if a receipt or a pending reading has a number within 2²⁴ after its first.
- **Release 0.2.0 gave two readings each number,** since its salts went up by one and today's go up by two. A receipt for one would have erased and sealed the other. This was found by reading the upgrade's code, and no fixture showed it. Readings with odd salts now have a range of their own.

The mote cannot rebuild the id of a reading that it has erased. So it tells its host the range, and the host finds the ids among those that it was told were held.

## Erasure
RAM has 24 ranges of positions and a count for each segment. They choose what to send and which segment to try. The proof is a fresh read of the segment and of the receipts.
The first plan kept ranges of numbers, but each reboot begins a new range, so a source that reboots hourly would have overflowed any table. Ranges of positions run on across boots.

With over 24 ranges, the shortest are forgotten, and their readings may go again. One that is then in two held pages may count twice in `sensor status`, until lists have sealed both.

Pending readings that are not held are moved, as among sealed ones. A boot knows of a move that was cut short by the copy of the segment's first pending reading, so that one is moved even if it is held.

## What the tests found
- A flash that filled before its registers needed their second segment gave that segment to a move. The marks could then not be saved, and the move never ended. Format 9 had this too. The registers now take their second segment before the flash is full.
- The first tables were 584 bytes over the 64 KB. They fit once the ranges went from 64 to 24, and the table of unfinished moves got a cap of 8.

## What it costs
A source with four readings in every page was played for 720 hours, at 300 motes with k = 80 and at 3,000 with k = 800 (`tests/store/test_held.py`). It refused none of 6,400 readings and missed no page. Its receipts took under 9.7 bytes a page, or 15.5 KB.

A whole mesh was played once with each release, on the ideal radio: 100 motes at k = 40 with a window of 720 hours, of which 35 die at hour 4. Three sources log every 5, 8 and 10 minutes, and crash 12 times in all.
Thick shares keep seals going until hour 48, and the roll call comes at hour 140.

| | 0.5.0 | now |
| --- | --: | --: |
| readings that the three sources refused, of 3,825 | 1,321 | 3, each while it was down |
| their readings of hours 5 to 138 that had sealed by hour 142 | 1,161 of 2,129 | all 3,387 |

Of those, 2,193 were held, where the three flashes have room for about 1,000 pending readings. `frostline check` kept every promise.

`Room.hour_bytes` was not raised for them. That would have taken 15 KB of spare room from every mote in fair weather, for a cost that only busy sources pay in a long wait.
[The longest window](what-may-free-room.md#the-longest-window) now allows for each page's head twice, and 21 bytes more a page cover a receipt and a bound.

## Fates on a disk that takes no writes
A daemon kept such fates in one register of 15 runs, so more boots than that lost some (M15). Further runs now go into private records of the pages stream, and are written again when their segment is erased.
