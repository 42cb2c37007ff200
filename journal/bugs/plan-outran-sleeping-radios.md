# The plan's missions outran the visits

**Found by** an independent test of the plan's roll call on real daemons, and reading the plan.

**How it showed.** At a range of 46 m, and with no fault, the roll call wrote off 2 of 20 living motes. With radios that are always on, and a window to fetch, it wrote off 5 and 7. By arithmetic the drone also left a dense cluster before it had visited its motes.

**Cause.** The speed allowed for the visits, and not for the 8 s that a call to such radios takes. And it went by the mean spacing of the whole route, and took a visit's time to shrink with k, though a small survey's motes hold as much.

**Fix.** A mote at the edge of its lane is in reach for two calls and the visits between them, on the densest part of the route. A visit's time goes by what a mote holds.

**Tests.** `test_a_radio_that_sleeps_is_in_reach_for_two_calls`, `test_a_small_surveys_window_takes_time_to_fetch_too` and `test_the_drone_is_slow_enough_for_the_densest_part_of_its_route`.

**Cost.** At that range the drone flies at about 2 m/s over radios that sleep, not 10. One dense cluster slows a whole flight.
