# A battery's life did not count down between flights

**Found by** an independent test of the clients.

**How it showed.** `watch` said 4.5 hours, and six hours later still 4.5, with nothing to replace.

**Cause.** The life was reckoned to the last flight, on a page that is of the present.

**Fix.** The archive's view keeps the hour at which the battery will be flat, and the page counts from its own hour.

**Test.** `test_a_batterys_life_counts_down_between_flights` in `tests/watch/test_archive.py`.

**Cost.** None.
