# A set-back that the flash would not take let readings expire early

**Who found it.** An independent test of the clocks, with real daemons.

**How it showed.** A flash was restored in part, and took no writes for half an hour from the next boot. After a later restart, readings expired at 13 hours of a window of 24. With a clock that went to and fro while the flash failed, they expired at 22.

**The cause.** The readings became younger only in RAM. The next state on flash had the later time, and called the damage known, so no boot made them younger again.

**The fix.** The store keeps the set-backs that it owes as one record, and writes that before any state.

**The tests.** `test_nor_if_the_flash_took_no_writes_meanwhile` and `test_blocks_of_another_history_expire_no_reading_early`, in `tests/mote/test_set_back.py`.

**What it cost.** If a failed write did land, or a reading was moved on flash before the record was written, a boot counts the set-back twice, and the expiry is late by as much.
