# A full source hid that nothing seals

**Who found it.** An independent check of a recorded history, on real daemons.

**How it showed.** Nothing had sealed for over five hours, and 2,500 readings were pending. `sensor status` had no trouble, and `fly` exited 0.

**The cause.** Both looked only at the readings on the flash, and a busy source had room for under three hours of them.

**The fix.** The daemon counts the wait from the first reading that was held or fetched since the last seal. The mote's count for the drone includes the erased readings that may yet seal.

**What it costs.** A drone lists all the readings of a source that has erased some, since the count no longer shows whether older ones have sealed.

**The test.** `test_nor_does_the_erasure_of_the_readings_that_have_waited` in `tests/device/test_seal_watch.py`.
