# M15: a broken link that was known began the window anew at each further damage

**Who found it.** [An earlier mend](damaged-last-entry-restarted-ages.md) named it as what was left.

**How it showed.** In a test of one mote. Its flash was restored in part, it booted and took a reading, and ten hours later one bit flipped before a restart. The reading had not expired an hour after its window.

**The cause.** A boot that finds a broken link [begins pending readings' window anew](foreign-blocks-expire-early.md). One checksum stood for all known damage, so any more of it made the link look new.

**The fix.** The set-back that such a boot writes names the broken links: its seconds are 2³² plus a checksum of their places and of both their ends. A later boot begins anew only if the links are others.
It is not enough to spare the readings that lie after the link, since the clock may resume from the other history's later timestamps.

**The test.** `test_such_blocks_put_no_later_readings_expiry_off` in `tests/mote/test_set_back.py`. In 1,000 random mixtures of rollbacks, partial restores and flipped bits no reading expired early; without any such set-back, three had one that did.

**What it cost.** That record is written even if nothing is pending. Its layout and effect are as before, so the format stays. Further damage still begins the window anew once if an earlier version found the link, or if the log has since dropped one of several.

**Since 0.3.0.** `test_blocks_of_another_history_put_no_later_readings_expiry_off` in `tests/mote/test_ages.py` tells this history.
