# A team's row went to an added mote

**Found by** an independent test of the mends of T3 to T5.

**How it showed.** A sheet numbered its boreholes 1 to 6, and mote 6 was added with no name. The unchanged sheet was refused, and `--trust-layout` moved mote 6 by 6.6 km, to the mote named "6".

**Cause.** T3's mend let an unnamed mote's id stand in for its name, and the later of two equal keys won.

**Fix.** A real name wins.

**Test.** `test_a_teams_number_is_not_taken_for_the_id_of_an_added_mote` in `tests/exports/test_round_trip.py`.

**Cost.** None.
