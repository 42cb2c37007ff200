# `watch` missed long waits for a seal, and saw one that was not there

**Found by** two independent tests of `watch`.

**How it showed.** A low battery hid that a mote had no link, and a live mesh showed "No sign of trouble" while readings had waited ten hours. After a slow clock was set, the next flight made a reading of minutes ago "late".

**Cause.** The outlook counted only each mote's first defect, and took long waits only from an archive. A wait was reckoned by the clock's error at the last visit, which is none once it has been set.

**Fix.** The outlook counts the motes with no link, and a run's own ledger. The drone notes each mote's last setting by over ten minutes, and a reading that had come home by then is aged by that clock.

**Tests.** `test_another_defect_does_not_hide_that_a_mote_has_no_link`, `test_readings_of_cut_off_motes_that_have_waited_long_are_trouble` and `test_a_wait_for_a_seal_is_told_rightly_after_the_clocks_are_set`.

**Cost.** The record of rosters has one more field.
