# M49: a full disk stranded readings that were taken with no radio

**Who found it.** An independent test, by reading. It repeated with the daemon's own start, in one process.

**How it showed.** A bound folder ran on another board whose radio was dead, and took readings. Its disk was full. At the next start the radio worked, and the daemon exited at once, so no drone could fetch them.

**The cause.** Only the settings said that it had taken readings with no radio. The flash stood in for the disk for a dismissal, but not for this, and was read only after the radio had been checked.

**The fix.** The flash's register keeps both, and the daemon reads it before it checks the radio. To refuse readings until the disk has room was simpler, but would cost the true board its readings.

**The test.** The last of `tests/device/test_dismissal_on_a_full_disk.py`.

**What it cost.** A start reads the flash once more.
