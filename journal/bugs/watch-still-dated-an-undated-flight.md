# `watch` still dated a flight whose clock was in doubt

**Found by** an independent test of the clients, on real daemons.

**How it showed.** The list of flights had the flight of hour 5 at hour 0, and so had the header of an archive's page. If it was the survey's first, `last_flight_seconds` was 0.

**Cause.** Such a flight is filed just after the one before, and an earlier mend had missed these three readers of that time.

**Fix.** The list says "no date", the header gives no time, and the metric is left out until a flight has a date.

**Tests.** `test_nor_do_the_list_of_flights_and_the_metrics`, in `tests/device/test_flight_mishaps.py`.
