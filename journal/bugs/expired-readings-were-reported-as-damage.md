# Readings that expired in a round were reported as damage

**Who found it.** An independent test of the store saw it once on daemons, 36 times in one round.

**How it showed.** A mote logged `DamageFound`, which the health report counts, though its flash was sound. Nothing was lost.

**The cause.** A round keeps the addresses of the readings that it chose. Those expired, and compaction erased them, before their batch was packed.

**The fix.** The store does not read the address of a reading that it has forgotten. The batch goes without it, as before.

**The test.** `test_a_reading_that_expires_and_is_erased_in_a_round_is_no_damage` in `tests/mote/test_aged_store.py`. It was not shown on daemons again.

**What it cost.** Nothing.
