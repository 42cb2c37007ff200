# M5's mend: after a power cut, the upgrade stopped all sealing

**Who found it.** An independent test of [the mend of M5](m5-wiped-mote-seals-under-closed-roster.md), on daemons.

**How it showed.** All motes restarted once on the program of format 2, and went on sealing. After the upgrade nothing sealed for eight hours, until a flight came.

**The cause.** A boot that no round clears is saved as a loss, just as a wipe is. Any loss of format 2 that no visit had followed put the mote in doubt of its roster.

**The fix.** The log tells the two apart. A wipe leaves nothing from before it, and damage changes the `known_damage` of the next state. So a mote is not in doubt if its states reach back to before the last visit, or to the deployment, with the same `known_damage`.
Damage that the first boot after the upgrade finds now always brings doubt, since a state of format 2 does not say which roster should be there.

**The tests.** `test_a_loss_under_format_2_brings_no_doubt_if_the_log_shows_that_it_was_only_a_boot` in `tests/mote/test_lost_roster.py`.

**What it cost.** Where the log cannot show it, safety wins. A mote that has restarted since its last visit is still in doubt if its log has turned over since that visit, or has dropped an old damaged block.
With half of the motes so, readings wait for a flight, and the changelog says to fly right after the upgrade.

**Since 0.3.0.** These are the histories "never visited" and "has turned over, and restarted" of `test_a_mote_of_format_2_is_in_doubt_only_if_its_flash_shows_a_loss`, in `tests/upgrade/test_flashes.py`.
