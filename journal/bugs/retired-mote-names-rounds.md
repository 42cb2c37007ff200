# A retired mote could name the rounds that date the past

**Found by** a reading of the flight, and then shown on a desk.

**How it showed.** The first mote of a route knew of no round, and the second was retired. The false round that it named was told to all the others.

**Cause.** Retired motes were passed over only before the take-off.

**Mend.** They are passed over after it too.

**Test.** `test_a_retired_mote_names_no_rounds`, in `tests/drone/test_flights_on_time.py`.

**Cost.** None.

**Since 0.3.0.** It came back with the dated verdicts, after its test had gone. Any mote's record of a visit dated the pages before it, a retired one's too. One that was made up hid a rollback of all 15 motes, and their hours were `complete` with sealed readings missing.
A retired mote's stream now dates nothing. The test is `test_a_visit_that_a_retired_mote_makes_up_hides_no_rollback`, in `tests/drone/test_retired_witness.py`.
