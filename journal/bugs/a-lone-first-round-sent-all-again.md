# A lone round after a boot sent all pending readings again

**Who found it.** An independent test of [the fix that caused it](a-restart-forgot-how-few-had-a-reading.md), with real daemons.

**How it showed.** Nothing sealed, and the flash had little room. Every other hour a mote restarted, and was out of range for its first 47 minutes. In two of four runs, all 30 readings of a mote that had died were erased inside their window.

**The cause.** The first round after the boot stood for those before it, even if the mote was alone in it. Any next round had then grown, so the mote sent a whole window again, and the copies crowded the others out.

**The fix.** Only a shared round stands for the earlier ones. In two runs on daemons all 30 then came home, and the case of the earlier fix still lost none.

**The test.** `test_a_small_first_round_after_a_boot_…` in `tests/store/test_spreading.py`.

**What is left.** A first round of two motes still does it, as when a mesh near its k powers up one mote at a time ([M19](m19-full-flash-drops-unsealed-rounds.md)). On a desk, three such starts cost 46 of a dead mote's readings, as they did when every boot sent all again.
The test's second case is expected to fail. After a boot that round looks just like one in a partition, where the readings must go again.

**What it cost.** A new case of [M21](m21-holders-are-replaced.md), which an independent test found. Two motes are cut off, one dies, and the other restarts alone, rejoins and dies. On daemons 24 and 25 of its 44 pending readings were lost, where none had been.
The fix stays, since its bug took only restarts, short outages and one death. No further mend was tried. `test_a_source_that_restarts_after_its_only_partner_…` is expected to fail.
