# Outages of single sensors took away every borehole's means

**Who found it.** An independent test of [an earlier mend](dead-sensor-bends-compared-means.md) of the live page.

**How it showed.** Three sensors were each out for another third of the year, and the page said that the boreholes share no time. With two out for five months each, a whole borehole's mean was +6.4 °C in place of −3.

**Cause.** Each sensor was allowed gaps of up to half the time, and all their gaps were then left out of every mean, without a bound.

**Mend.** Sensors are taken in the order of their gaps, for as long as 70% of the shared time is left. The rest have no mean.

**Cost.** A sensor that was out for over 30% of the time has no mean. Gaps below that still shift all the means alike.

**Test.** `tests/watch/test_archive.py::test_sensors_that_fail_in_turn_change_no_mean_of_a_whole_borehole`.
