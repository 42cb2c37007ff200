# One kill on a full flash made accepted readings unknown

**Who found it.** An independent test of the core, with real daemons.

**How it showed.** A daemon was killed as it sealed a backlog, before it had written `fates.txt`. Up to 18 readings were `unknown` for good.

**The cause.** The notice of a fate leaves when the mote's call ends. A write before that, or the next boot's first, could compact, and with no slack that dropped the finalised reading from which a boot tells the fate again.

**The fix.** Compaction keeps a reading until the host has taken its notice, and a boot makes its notices before it writes.

**The test.** `test_a_fate_outlasts_kills_before_its_notice_though_a_full_flash_compacts` in `tests/device/test_fates.py`.

**What it cost.** A compaction in such a call, or at a boot, copies some more readings.
