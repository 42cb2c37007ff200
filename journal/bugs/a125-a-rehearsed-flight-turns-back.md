# A125: a rehearsed flight turns back at a quorum, and is then told to fly again

**Found by** an independent test of [what a pause leaves owed](../held-pages-owed.md), on a live mesh.

**How it showed.** With a reading every three hours, `fly --route lawnmower` stopped after 8 of 24 motes, exited with 1, and asked for the other 16. So did each further flight on that route. Flights with `--radio` never stop early.

**Cause.** `Collector.is_sure` passed over every quiet debt, even one that is so old that the landing will ask for its motes.

**Fix.** The flight goes on if its landing would ask for motes, and its route has enough of them to settle that. A first fix went on regardless, and was taken back, since it lengthened flights that had to be followed by another all the same.

**Test.** `tests/drone/test_rehearsed_pauses.py`.
