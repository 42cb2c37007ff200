# A daemon that started without its co-processor's clock misdated readings

**Who found it.** An independent test of the core, with real daemons.

**How it showed.** A host's clock was half an hour from its co-processor's when the drone set the mote. The daemon restarted with the line down, and a reading was exported half an hour out, as `stamped`. A reset of the co-processor while the daemon was down did the same.

**The cause.** The drone's correction is of the co-processor's clock, and the boot added it to the system's.

**The fix.** The daemon keeps the lead of the one on the other in `radio-lead.txt`, with a checksum, and a boot [no longer adds that](stale-radio-lead.md). If it is over ten seconds, or the file is missing or damaged, and the time may be the system's, a clock that the drone has set is put in doubt.

**The test.** `test_a_boot_without_the_coprocessors_clock_misdates_nothing` in `tests/device/test_dating.py`.

**What it cost.** A small file, which is written when the lead has moved by five seconds. At the first start after the upgrade, a mote whose two clocks agree marks its readings until the next visit.
