# The plan's missions were too quick where a lane ends

**Found by** an independent test of the clients.

**How it showed.** At a range of 46 m a mote was in range for 13 s, where two calls take 16.

**Cause.** The speed assumed that the drone flies past each mote. A lane ends abeam its last one, and a sortie anywhere.

**Fix.** The plan measures each mote's longest pass on the sorties themselves, with what the terrain hides, and slows down until the shortest of those is long enough.

**Tests.** `test_it_is_also_where_a_lane_or_a_sortie_ends` and `test_a_radio_that_sleeps_in_a_trench_is_heard_for_two_calls`.

**Cost.** One such mote slows a whole flight over radios that sleep, which may then take more sorties. Over terrain, a glimpse of under an eighth of the range counts as that much.
