# A mote on a read-only disk did not start

**Who found it.** An independent test of the core, on real daemons.

**How it showed.** The daemon exited at each start, so no flight got its five pending readings.

**The cause.** It opened the flash only for writing.

**The fix.** It opens it for reading if the disk is read-only, and runs as on any flash that takes no writes. It starts anew once it can write.

**The test.** `test_on_a_read_only_disk_…` in `tests/device/test_worn_flash.py`.

**Not tried on a device.** A write-protected MTD partition is known by a refusal that its mode does not explain. That is tested only with a mock.
