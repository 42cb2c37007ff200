# A mote erases a reading only on proof

## The problem
Release 0.5.0 erased readings for two reasons that prove nothing: its clock said that they were old, or a read did not find them. Its row for M35 listed over ten ways in which a misread cost a reading or brought an old key back.
Each had been mended by a rule of its own (`MISSED`, `gives_up_damage`, three hourly tries, a frozen chip, histories ranked by time), and each independent test found the next case. A misread that passes and damage that lasts give the same reads, so any rule that waits and then erases is wrong for a longer misread.

## What proves that a reading is fetched
| option | why it lost, or won |
| --- | --- |
| the position in the drone's notice, as before | A segment that was hidden during the visit lies before that position too. So does a new reading after a rollback |
| that position, and a bitmap of the segments that were read whole | An older value of the register can come back, and then speaks of other readings. Nor does it show what the *drone* got |
| a mark on each reading | Readings of format 9 have no room for one, and it costs a write for each |
| **digests of contents** | The drone sends a CRC of the readings as its archive has them. The mote reads them again, compares, and keeps a CRC of each segment from the same read. That statement is true for ever, whatever is rolled back or misread, and whichever team made it |

Sixty digests and a position just fit one register. A reading that is moved leaves its digest behind, which would have made a mote with one seal in each segment refuse though all was fetched.
A byte more in the copy could make a move overflow its segment, so the copy's CRC has an inverted seed instead.

The drone used to send no notice if it had told no time. The first motes of a route would then never have been fetched, so it always does now, and the mote asks for a full listing at the next visit.

## What proves that a segment is free
| option | why it lost, or won |
| --- | --- |
| a table of owners alone | The table is in a register, whose newest entries can be misread with the segment |
| a probe alone: write a spare byte, and read it back | It catches a sector of ones, zeros or noise. But a few flipped bits can spoil both headers and miss the probe |
| **both** | A listed place must be proven empty. Any other place needs only the probe, which frees what a torn erase has left of the registers with no record of each erase |

The probe must be in the same read as the blank that it vouches for, or a misread could end between the two.
A segment of readings is named in the marks before it is erased. That excuses only its holes, and the readings that still show are checked again, so a stale mark can erase nothing.

## What proves that a segment hides nothing
A misread newest reading looked just like a torn write. So each reading now clears three bits of its flag once it has been read back. That doubles the writes of a reading, which an earlier page had ruled out for its cost.
A stretch with no entry is harmless only if its first flag probes as never accepted. A block's end is proven by the next block's link, or by a probe.
`settled` now passes a segment with a hole, and a bitmap says that it does not speak for that segment. So lasting damage costs each boot one segment, and not all readings since.
No position that the marks have named is given again, so older marks are still true.

## Settings
A change of key now copies the registers into two new segments and erases the old ones. A key that is gone cannot come back.
A boot that finds no registers marks every segment that could have them, and logs on at once. The first version had only that mark, and lost to a block that takes no write while it cannot be read. So the new history is also named in a block of the roster.
If that block is hidden too, the roster has lost its end or has no block at all. Such a boot probes the free segments, and doubts its settings if two fail. That case was first listed as a limit, wrongly, since a probe tells it from a rollback.
Keys have epochs, so the highest of any history wins. Clock settings have no such order, so the clock is in doubt until a visit.

To doubt the key at any damage would take every corrupted mote out of the mesh, and promise 5 wants it to refill. So the key is in doubt only if none was read *and* some segment fails its probe, reads differently twice, or has registers that this boot did not load.

## Seals of release 0.4.0
Those have one byte, which noise can forge (M31). Such a flag now counts only before `settled`. Later readings seal again, into the register of spans, whose last span is kept for the oldest pending reading so that it can never be stuck full.
To rewrite them into new segments at the first boot would have needed room on a full flash.

## Wrong guesses
- Every blank block of a wiped flash was marked as passed over, and then needed an erase before its first use. A place that is proven empty now gets no mark.
- The boot wrote its new history before it had set aside the places that may have readings. The test of every sector lost 103 readings to that, with flipped bits on all blocks at once.
- A segment counted as having a seal if `settled` lay past its start, which the header alone makes true. So wholly pending segments were moved for nothing.
- A torn write in a block's last room passed for a hole once its successor was erased.
- A flash that is a file combines each write with what it reads. So a probe after a record that a misread had cut short destroyed that record, and probes under a misread of zeros spoilt every block for later probes. Real daemons showed both. A probe now goes only where a flag would be, and any cleared bit proves a blank.
- A digest for each segment in RAM passed the 64 KB by 1,000 bytes. RAM now has its index in the register.

## What it costs
- Lasting damage among readings that had not settled keeps a 64th of the flash until the operator replaces it. A flash that is all noise takes no readings.
- One more write for each reading and each block, and one for each log at a boot.
- Readings go by whole segments, so a mote may refuse while a segment has both fetched and unfetched ones.

## The tests
`tests/store/test_any_misread.py` misreads each sector and block in eight ways, and draws histories of misreads, power cuts, seals and flights. `tests/store/test_fetched.py` has the notice.
