# M13: a mote whose flash took no writes fell mute as the drone approached

**Who found it.** An independent test of the mends of M10, M13 and M15, with real daemons.

**How it showed.** It heard the drone for 20 s without being heard, and was then `silent` over a perfect link.

**The cause.** Its budget counts as spent, which leaves 20 frames an hour. Answers were paced only by their bucket of 60, so calls and probes took them at once.

**The fix.** Beyond the mesh's budget, answers to calls and to probes go ever further apart, up to 15 s. They last about two minutes. Openings are not held back.

**The test.** `test_a_mote_whose_budget_is_spent_outlasts_the_drones_approach` in `tests/mote/test_budgets.py`.

**What it cost.** Such a mote may be met 15 s later. After a longer approach it is still mute for up to an hour, which the README has under A15: more frames could not be counted.
