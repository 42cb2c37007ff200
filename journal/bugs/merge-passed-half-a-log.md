# `merge` took half an observer's log for a shorter run

**Found by** an independent test of the operator's tools.

**How it showed.** With a zeroed sector, or cut short, the log of 4 hours merged as one of 1.94, and `check` passed it.

**Cause.** Reading stopped at the first zero, where a restarted observer also cut the log. The run's end was taken from the last event that was left.

**Fix.** The observer's events stand alone, so it keeps the lines after a hole, and `merge` reads them and misses the numbers of the others. A log that ends early leaves the run unfinished.

**Tests.** `test_a_log_that_lacks_its_end_its_beginning_or_a_sector_is_no_shorter_run`.

**Cost.** Nothing tells a cut log from that of a run whose hosts all stopped early, so such a run takes `--stopped-early`.
