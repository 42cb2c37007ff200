# A kill on a full flash made sealed readings `unknown`

**Who found it.** An independent test of the core, with real daemons.

**How it showed.** Daemons with full flashes were killed as they wrote their fates. In 2 of 117 kills, 12 and 18 accepted readings were `unknown` afterwards.

**The cause.** A fate is durable on flash before the host takes it, at the end of the call. A write in between could compact, and without slack that drops finalised readings. The boot then had nothing to tell again.

**The fix.** Compaction keeps finalised readings from a boot or a notice until the host has taken the notices and calls again.

**The test.** `test_compaction_keeps_a_fate_until_the_host_has_taken_it` in `tests/mote/test_aged_store.py`.

**What it cost.** A compaction in such a call copies more.

**Since 0.3.0.** `test_a_full_flash_keeps_a_fate_until_the_host_has_taken_it`, in the same file, tells this history. Nothing is compacted now.
