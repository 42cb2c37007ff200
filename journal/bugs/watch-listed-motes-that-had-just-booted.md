# `watch` listed sound motes to be replaced after the first flight

**Found by** an independent test of the clients, on real daemons.

**How it showed.** After a flight within 81 s of their boot, 17 of 20 motes were to be replaced for "no good link". After 4.5 minutes none was.

**Cause.** Such a mote reports no links, or the estimator's cautious start, and `watch` took that for a measurement.

**Fix.** Only a mote that had been up for 15 minutes is judged by its links. Its first 24 Hellos are 30 s apart.

**Cost.** One that is cut off and has just booted is listed a flight later.

**Tests.** `test_a_mote_that_has_only_just_booted_has_not_measured_its_links`.
