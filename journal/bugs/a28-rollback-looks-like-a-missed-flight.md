# A28: a rollback to a briefing by 0.2.0 looks like a missed flight

This page is of 0.3.0. [Dated verdicts](../dated-verdicts.md) has the mend that came later.

**Found by** an independent test of the operator's tools, on real daemons.

**How it showed.** One mote was rolled back to just after a roll call by 0.2.0. After the upgrade the survey's only archive said `MISSED FLIGHT`, and refused `--new-key`. No reading was lost, and no answer was wrong.

**Cause.** 0.2.0 did not note when it was in the air, so that is taken to end a minute after a flight's last health report. But if a mote was silent, it handed out the new roster `--wait` later, and set the clocks again.

**Why it is not mended.** The archive does not have that `--wait`. Any longer span would also hide a flight that was really missed within it, and with that a lost roll call, which can give a false `complete`. To excuse a visit that is older than the mote's last would hide a missed flight with a slow clock. Both were judged by reading, and neither was built.

A third was built: to take a minute around every time in the record of rosters for its own. The case still showed on a desk. A later visit overwrites the time of a setting, and a closing is dated only for motes that the old roster lacked, so nothing is left of the briefing.

**Test.** `test_a_rollback_to_an_earlier_releases_briefing_shows_no_missed_flight`, in `tests/device/test_lost_records.py`, is expected to fail.

**Cost.** None.
