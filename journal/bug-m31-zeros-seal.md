# A zeroed sector sealed a reading

**Who found it.** An independent test of the store, on real daemons.

**How it showed.** A mote that had never had a neighbour called a reading `sealed`, and never offered it. It died with its mote, in an hour that was `complete`.

**The cause.** The flag lies before its entry, outside the checksum, and zero meant sealed.

**The fix.** The flag is now 0x10, which neither zeros nor ones give, and the format is 9. A flag that follows unreadable bytes is not believed, unless those end as a failed write does. That holds for shares too.
Where damage or wear keeps a flag from being set, the seal goes in a register, which has rows of entries by their positions and a checksum.

**The test.** `tests/store/test_damage.py` damages each block and sector in five ways, and ends each of 256 fills on a flag. `tests/upgrade/test_full_flashes.py` does so on a flash of 0.4.0.

**What cannot be told apart.** In a block of 0.4.0, a true seal just after damage or a failed write looks like a false one. It counts as pending, and seals again. A zero in that one byte alone still passes for a seal there.
In a new block, noise in that one byte alone passes for a seal with 7 of its 256 values. A keyed mark would end that, at four more bytes a reading and a new layout of entries.

**What it costs.** No flash. A flip of the flag's one set bit makes a sealed reading pending again. The register holds eight rows. With more bad places than that among the pending readings, some stay pending.
