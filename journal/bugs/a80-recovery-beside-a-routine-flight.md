# A80: a routine flight was in conflict with another team's recovery

**Who found it.** An independent test of the operator's tools, on real daemons. It was in 0.4.0.

**How it showed.** One team recovered after a roll call, and the other only flew. The merge said `CONFLICT`, and asked for a second recovery.

**The cause.** A recovery kept no digest of the roster that it replaced, so the merge took that for a rival's.

**The fix.** It keeps one, as a roll call does.

**The test.** `tests/drone/test_routine_flights_of_teams.py`, where a true rival must still conflict.

**What it cost.** One digest for each recovery. A recovery that 0.4.0 made has none.
