# O35: replacing a gateway raised a false `silent_region`

**Found by** an independent test of [the new alarms](o7-landslides-and-false-alarms.md), on real daemons.

**How it showed.** Two motes had died hours apart. When their gateway was replaced, the office named them as a region.

**Cause.** Withdrawing a gateway drops the times at which it last heard each mote, so all the dead seemed to have fallen together.

**Fix.** A mote that has already been noticed, and whose time is no longer known, counts towards no region.

**Test.** `tests/office/test_alarms.py`.
