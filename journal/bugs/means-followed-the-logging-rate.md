# Means followed the rate of logging

**Found by** an independent test of the clients.

**How it showed.** Ten days at +8 °C in hourly rows and sixty at -5 °C in daily ones had a mean of +5.4 °C in `watch`, where the truth is -3.1.

**Cause.** Every profile weighed alike.

**Fix.** Each weighs half the time to the one before and half that to the next, and a gap weighs nothing. The 30% that gaps may take of a comparison is of time too.

**Tests.** `test_a_mean_is_over_time_however_often_a_logger_measured`.

**Cost.** None. `to_xarray(every=...)` still gives the plain mean of each period's profiles, as pandas does.
