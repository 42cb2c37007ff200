# In an aged survey, each round after a landslide erased the one before

**Who found it.** An independent test of the core, with real daemons.

**How it showed.** After 310 rounds half the motes died, so nothing sealed. A source took ten readings and died too, and one of the ten came home. After 60 rounds all ten did.

**The cause.** Nothing is erased for its age, so in a light survey the index fills for good. A round of which nothing had sealed then went before any other, however old that was. On a full flash, compaction dropped such rounds in the same way.

**The fix.** A round that is past the window and its spare hours ranks with the unsealed ones, and the oldest of all those goes, also at a boot. If it is still protected it goes to the overflow, so no clock can cost a sealed round. Compaction evicts such rounds, if they are not protected, to leave slack for the unsealed ones of the window.

**The test.** `test_a_full_index_gives_up_…` and `test_so_does_a_full_flash` in `tests/mote/test_aged_store.py`.

**What it cost.** Rounds from before the window may go sooner. Where the window itself fills the index, or [nearly all the flash](m19-full-flash-drops-unsealed-rounds.md), unsealed rounds still give way to it.

**Since 0.3.0.** There is no index to fill. The same file has the full flash, in `test_a_full_flash_gives_up_rounds_that_are_past_before_unsealed_ones` and `test_a_full_flash_keeps_a_dead_motes_readings_through_two_days_without_a_seal`.
