# An export took the old origin with the new metres

**Found by** an independent test of the clients.

**How it showed.** An export was paused as a flight began with a mote added to the west. Every borehole came out 1.5 km off.

**Cause.** The origin was read before the snapshot in which the metres were.

**Fix.** A reader now has [a copy of the archive at one instant](a1-stale-log.md), from the moment that it opens it.

**Test.** `test_a_flight_that_moves_the_origin_as_an_export_begins_moves_no_mote` in `tests/exports/test_export.py`.

**Cost.** None of its own.
