# O30: a landslide raised no alarm if some of its motes had come back from an earlier one

**Found by** an independent test of [the new alarms](o7-landslides-and-false-alarms.md), on real daemons.

**How it showed.** Five of fifteen motes fell, and two returned. Those two later fell with two others, and the webhook got nothing.

**Cause.** Motes that returned in a part too small for an ending stayed in the old alarm, and so did not count towards a new one.

**Fix.** An alarm keeps its returned motes apart, only to name them in its ending.

**Test.** `tests/office/test_alarms.py`.
