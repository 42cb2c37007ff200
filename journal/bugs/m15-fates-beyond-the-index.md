# M15: a full disk lost the fates beyond the last 960

**Who found it.** An independent test of the mends of M10, M13 and M15, with real daemons.

**How it showed.** With the disk full for 1,100 readings, a restart left 140 fates `unknown`.

**The cause.** The index holds 960 of a mote's own readings, and a finalised one makes way for a new one. The file took its room only when it needed it.

**The fix.** `fates.txt` ends in empty lines for 10,000 fates, which is over a year of hourly readings. New fates are written over those, and the room is topped up whenever the disk allows.

**The test.** `test_more_fates_than_the_index_holds_outlast_a_full_disk` in `tests/device/test_fates.py`.

**What it cost.** 410 KB in each mote's folder.

**What stayed open** ([since narrowed](../daemons-on-one-store.md#fates-while-the-disk-takes-no-writes)). A disk that takes no writes at all, as one that is broken, or is full and copies on writing; and one that is full for longer. The fates then have only the flash, whose size is fixed, and which drops finalised readings sooner when it is crowded.
The only way to forget none is to refuse further readings, which loses data for the sake of a notice. `test_more_fates_than_the_index_holds_outlast_a_disk_that_takes_no_writes` is expected to fail.
Nor can a mote keep only the expiries, and answer `sealed` for the rest: it would then say so of a reading that a rollback has lost.

**Since 0.3.0.** The same file has `test_more_fates_than_the_flash_holds_outlast_a_full_disk` and `test_the_fate_of_an_erased_reading_outlasts_a_disk_that_takes_no_writes`.
