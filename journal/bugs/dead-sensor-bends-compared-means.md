# One borehole's dead sensor bent another's curve of means

**Found by** an independent test of the later mends of the archive, layouts and `watch`.

**How it showed.** A sensor at 1 m failed after three weeks of August. Compared with its borehole, a healthy one had a mean of +7 °C at 1 m, between −3 °C above and below.

**Cause.** The shared instants were chosen for each depth alone, so one curve joined a summer's mean to a year's.

**Fix.** One set of instants serves all depths. A sensor that lacks half of them or more has no mean, and the page says so.

**Test.** `test_compared_means_are_of_the_same_instants` and `test_a_sensor_that_failed_early_changes_no_other_mean` in `tests/watch/test_archive.py`.

**Cost.** A sensor's shorter gaps are left out of all the means that it is compared with.
