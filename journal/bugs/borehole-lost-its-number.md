# A borehole lost a name that equalled its mote's id

**Found by** an independent test of the clients.

**How it showed.** Of boreholes 2, 1, 3, 4, 5 and 6, number 1 came out as `mote-1`, so a join by name dropped it.

**Cause.** A plan's GPX file names a nameless mote by its id, and for its sake such names were dropped from every layout.

**Fix.** They are dropped only from a waypoint whose description says that it is such a mote.

**Tests.** `test_every_value_comes_out_under_its_own_name_place_depth_and_time` and `test_only_a_waypoint_that_a_plan_had_to_name_has_no_name`.

**Cost.** None. In a survey that has lost such a name, write it into `motes.csv`, and the next flight takes it up.
