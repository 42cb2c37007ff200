# Readings from hours after the take-off were in no hour's count

**Found by** an independent test of the clients.

**How it showed.** A flight of two sorties brought four readings. `hours.csv` counted one, and `watch` showed 0 for the hour of the others.

**Cause.** The archive's hours ended at the last take-off.

**Fix.** `Archive.every_hour` goes on to the last hour that has a reading and had begun when a mote was last heard. Those hours are `unconfirmed` in `hours.csv` and `load`, and `not fetched` in `watch`. They are no gap, since no flight owes them yet.

**Test.** `test_readings_from_hours_after_the_take_off_are_counted` in `tests/watch/test_archive.py`.

**Cost.** None. A reading that a fast clock stamped in the future is counted once its hour has come.
