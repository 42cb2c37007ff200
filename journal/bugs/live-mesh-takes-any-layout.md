# A flight in the testbed wrote an edited layout over the archive's

**Found by** an independent test of the mends of T3 to T5.

**How it showed.** After a spreadsheet had sorted a live mesh's `motes.csv`, `fly` exited 0, and H3's archived profile was exported as H11's.

**Cause.** T3's mend compared a layout with the archive only in a flight by radio.

**Fix.** A flight over a live mesh or a finished run makes the same comparison, and takes `--trust-layout` too.

**Test.** `test_a_runs_edited_layout_does_not_replace_the_archives_unasked` in `tests/geo/test_places_in_flight.py`.

**Cost.** None.
