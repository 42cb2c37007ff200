# An upgrade took an added mote that was retired to have been on every roster

**Found by** an independent test of the drone, on real daemons.

**How it showed.** 0.2.0 had closed a roster on the word of `--retire`, and an added mote was retired after that. After the upgrade all were reinstated. Three sealed under the old roster, cut off, and a flight that counted the added mote called the hour `complete` without that reading.

**Cause.** One roster stands in for those that 0.2.0 closed. It is taken to lack any mote if a closed roster left one out, but retired motes were not looked at for that.

**Mend.** Those that are still on the standing roster are. A retired mote that is off it, and rejoins, [was mended later](../dated-verdicts.md#trials-of-suspected-faults).

**Test.** `test_an_added_mote_that_is_retired_at_an_upgrade_was_on_no_earlier_roster`, in `tests/device/test_lost_records.py`.

**Cost.** If that roster opens in such a survey, no mote counts until it has closed again and a window has passed, just as if the added mote had not been retired.
