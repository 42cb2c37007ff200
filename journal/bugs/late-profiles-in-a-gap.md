# A period was complete though its late profiles were lost in a gap

**Found by** a review of T4's mend.

**How it showed.** `to_xarray(every=...)` called a period `complete` though a later hour was `undecodable`, and that hour may have held a logger's file with rows of the period.

**Cause.** Later hours counted only for a mote that was seen to get late profiles. Those that are lost cannot be seen.

**Fix.** For every mote, a period is `complete` only if all later hours up to the last take-off are.

**Test.** `test_a_later_gap_may_hide_the_only_profiles_that_came_late` in `tests/exports/test_analysis.py`.

**Cost.** One undecodable hour takes `complete` from all earlier periods. A flight that came late already did so. Each profile's own verdict is as it was.
