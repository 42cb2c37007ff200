# A zeroed sector sealed a reading

**Who found it.** An independent test of the store, on real daemons.

**How it showed.** A mote that had never had a neighbour called a reading `sealed`, and never offered it. It died with its mote, in an hour that was `complete`.

**The cause.** The flag lies before its entry, outside the checksum, and zero meant sealed.

**The fix.** The flag is now 0x10, which neither zeros nor ones give, and the format is 9. A flag that follows unreadable bytes is not believed, unless those end as a failed write does. That holds for shares too.
Where damage or wear keeps a flag from being set, the seal goes in a register, which has rows of entries by their positions and a checksum.

**The test.** `tests/store/test_damage.py` damages each block and sector in five ways, and ends each of 256 fills on a flag. `tests/upgrade/test_full_flashes.py` does so on a flash of 0.4.0.

**What cannot be told apart.** In a block of 0.4.0, a true seal just after damage or a failed write looks like a false one. It counts as pending, and seals again. A zero in that one byte alone still passes for a seal there.
No reader can end that, since the bytes are exactly those of a true seal. To doubt all such seals would send every old reading round again.

**Noise in the flag alone.** That still sealed with 7 of the byte's 256 values. Two layouts were built.

| layout | flash | why |
| --- | --- | --- |
| four more bytes in each record, left blank until the seal | 90 bytes a reading for 86, so 4% fewer can be pending | lost. It would also have made an upload's limit (S10) worse |
| the mark takes the place of the source's id, which moves to the segment's headers | none | kept |

The mark is the flag and those 19 bits, which derive from the record and its position, and all but one must be right. At first all had to be, and an independent test showed that one flipped bit then undid a seal. The length and the minute lie between them, under the checksum.
So one stretch of noise must get seven bytes right, but for the one bit that a reader mends. A torn mark that lacks more is pending, and the next seal finishes it.
The first guess was that the id has three whole bytes. They also hold five bits of the salt, and a store-level test with small salts hid that.
`tests/store/test_marks.py` tries every value of every byte, every stretch of zeros, ones and noise, torn marks, each flipped bit and drawn salts.
A segment that 0.4.0 began keeps the one byte until it is full. A pending reading that is moved out of it gets a mark.

**What it costs.** No flash. A flip of two of the mark's 27 bits makes a sealed reading pending again. The register holds eight rows. With more bad places than that among the pending readings, some stay pending.
