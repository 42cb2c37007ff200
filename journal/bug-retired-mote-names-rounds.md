# A retired mote could name the rounds that date the past

**Found by** a reading of the flight, and then shown on a desk.

**How it showed.** The first mote of a route knew of no round, and the second was retired. The false round that it named was told to all the others.

**Cause.** Retired motes were passed over only before the take-off.

**Mend.** They are passed over after it too.

**Test.** `test_a_retired_mote_names_no_rounds`, in `tests/drone/test_flights_on_time.py`.

**Cost.** None.
