# A period was `complete` though a profile of it was left out

**Found by** an independent test of the clients, as a lead. An archive that was made by hand showed it.

**How it showed.** After faults of clocks, `to_xarray(every=…)` called 6 of 1,024 periods `complete` whose means lacked sealed profiles.

**Cause.** `complete` asked only whether the archive lacks a reading. A profile that no clock dated, or that has the time of another, is in the archive but in no mean.

**Fix.** No period of such a profile's mote is `complete`, since it may belong to any.

**Cost.** One such profile takes the mark from all of its mote's periods. The hours' verdicts, and `complete` without `every`, are as before.

**Test.** `test_no_period_is_complete_that_may_lack_a_profile_that_was_left_out`.
