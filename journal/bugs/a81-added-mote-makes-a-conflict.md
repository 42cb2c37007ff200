# A81: an added mote put two teams in conflict

**Who found it.** An independent test of the operator's tools, on real daemons. It was in 0.4.0.

**How it showed.** After `provision --add`, two teams flew routine flights, one with the older survey file. The merge said `CONFLICT`, and withdrew every verdict.

**The cause.** That team's record was old, since a flight that it had missed knew of more motes. Only a record with another roster or key could explain such a sign.

**The fix.** So can records that have all the visits which it missed, if a sound one of them knows of those ids.
They do not while the old record has a key waiting, since a third team may have put that to use. Nor do they for a mote that a recovery has yet to ask.

**The test.** `tests/drone/test_routine_flights_of_teams.py`, where an archive that lacks the missed flight must explain nothing.

**What it cost.** Nothing.
