# A62: a sealed reading stayed `pending` in the archive

**Found by** an independent test of the core.

**How it showed.** Its source had sealed it, and was visited twice.

**Cause.** A visit lists only what follows the last notice, and left later seals to the pages.

**Mend.** A source lists all of its readings if, but for new ones, it has fewer pending than the archive has, and one of those is from before the last flight. At first new ones counted too, and an independent test showed that they hid the seals.
At first only those of the window counted, and another showed that an older backlog stayed `pending`. So a source that has lost a reading which the archive has as pending now lists all at each visit.

**Test.** `test_a_sources_word_seals…` and the next, in `tests/drone/test_own_readings.py`.

[The page of its kind](m37-two-readings-one-short-id.md) has the costs.
