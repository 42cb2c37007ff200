# M18: after an upgrade, motes that flights had passed by doubted their roster

It is mended for motes that the drone has met at least once. The rest [is open](../../docs/known-issues.md).

**Who found it.** An independent test of upgrades, on daemons.

**How it showed.** After a first flight over all eight motes, flights had met only the same three for 75 hours. After the upgrade none of 24 readings sealed in 15 hours, and 8 expired. Sealing resumed after a flight that met all.

**The cause.** Format 2 noted an eviction as it noted a loss, and the log no longer reached back to the last visit. So such a mote took itself for one that may have been wiped, and was no part of a majority.

**The fix.** A wipe takes the visits with it, so a mote that has one was not wiped since. Only rounds from before the window are evicted. So a loss that is over a window old, on a flash that has a visit and whose states know of no damage, brings no doubt.
Damage could leave the same flash only if it was over a window ago, the log has turned over since, and the mote has restarted after that. The mote cannot tell that, as it cannot tell a rollback, and the promises count a lost block as one.

**The tests.** `tests/mote/test_lost_roster.py`, from `test_an_eviction_under_format_2_brings_no_doubt` on.

**What it cost.** Nothing.

**What stays open, and why it must.** Take a mote that no flight has met, and one that told the drone of a new roster, was wiped, and has since been among motes that missed that roll call.
Under format 2 both began their time at the same count, and have no visit and the deployment's roster. Once the log has turned over neither has the deployment's record, and an eviction has overwritten the second's loss. Their flashes can be equal to the byte.
The second must help no closed roster to seal, so both wait for a flight. A test that is expected to fail shows it.
So it is with a restart within the window that no round cleared, if the log no longer reaches back to a visit: format 2 noted damage in the same way.

**Since 0.3.0.** These are the histories "has evicted" and "has evicted, and was never visited" of `test_a_mote_of_format_2_is_in_doubt_only_if_its_flash_shows_a_loss`, in `tests/upgrade/test_flashes.py`. Neither brings a doubt, and M18 is no longer a known issue.
