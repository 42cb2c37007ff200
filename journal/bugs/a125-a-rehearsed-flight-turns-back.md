# A125: a rehearsed flight turns back at a quorum, and is then told to fly again

**Found by** an independent test of [what a pause leaves owed](../held-pages-owed.md), on a live mesh.

**How it showed.** With a reading every three hours, `fly --route lawnmower` stopped after 8 of 24 motes, exited with 1, and asked for the other 16. So did each further flight on that route. Flights with `--radio` never stop early.

**Cause.** `Collector.is_sure` passes over every quiet debt, even one that is so old that the landing will ask for its motes.

**A fix that was taken back.** Flying on while any mote is awaited passed the test below. But two flights of `tests/drone/test_made_up_motes.py`, over a mesh that had long been quiet, then visited all 270 motes of their route, where 230 and 260 are expected. It is not yet settled which of the two is right.

**Test.** `tests/known/test_rehearsed_pauses.py`.
