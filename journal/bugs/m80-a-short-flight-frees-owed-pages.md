# M80: a visit to one mote let all the others erase pages that were still owed

**Found by** an independent test of longer windows on real daemons, just after M67 was mended. It is open.

**How it showed.** Six motes were restored from backups of before their window grew from 2 hours to 15, and one logger ran at 2.4 k. A flight at hour 7 met one mote, and still printed the deadline of hour 15.5.
The flight at hour 14.8 met every mote, and 840 sealed readings were nowhere. Without the short flight, all came home.

**Cause.** A mote that may have lost a longer window guards only the pages that came after the last flight. `Ages.hear_of_visit` moves that point on when the round tells of a visit to another mote, although that flight may have fetched nothing.
The drone did see that the mote had lost its window. But `VisitClient._hand_sizing` gives it back at once, so the longer window never lapses and the deadline stays.

**Test.** `test_a_visit_to_one_mote_lets_no_other_erase_what_is_owed` in `tests/known/test_lost_longer_window.py`.
