# The plan's missions outran radios that sleep

**Found by** an independent test of the plan's roll call on real daemons.

**How it showed.** At a range of 46 m, and with no fault, the roll call wrote off 2 of 20 living motes.

**Cause.** The speed allowed for the visits, and not for the 8 s that a call to such radios takes.

**Fix.** A mote at the edge of its lane is in reach for two calls and the visits between them.

**Tests.** `test_a_radio_that_sleeps_is_in_reach_for_two_calls`.

**Cost.** At that range the drone flies at 2.9 m/s, not 10. From about 140 m it makes no difference.
