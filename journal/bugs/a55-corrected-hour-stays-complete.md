# A55: damage left a corrected hour falsely `complete`

**Found by** an independent test of the operator's tools.

**How it showed.** A page with sealed readings was lost, whose times the drone had moved by two hours. Their hour stayed `complete`.

**Cause.** Damage is noted by the hours of the motes' stamps.

**Mend.** On reading, those hours are also moved by each correction and each jump of a clock.

**Test.** `test_damage_takes_the_verdict_of_the_hour…`, in `tests/drone/test_two_teams.py`.

[The page of its kind](a51-what-damage-took.md) has the costs.
