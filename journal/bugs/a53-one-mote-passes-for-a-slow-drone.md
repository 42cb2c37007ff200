# A53: one mote's clock passed for a slow drone's

**Found by** an independent test of the core, on real daemons.

**How it showed.** A mote with a bad clock was visited alone with `--trust-clock`. When it fell back again, lasting verdicts were withdrawn, and another mote's corrected times were undone, though five of six motes agreed with the drone.

**Cause.** A clock was judged by the median of the motes that it had overruled, even if that was one.

**Mend.** It is part of [A40's](a40-wrong-clocks-keep-their-dates.md). A clock is found wrong only by two motes that are out alike, or by one, met among others, that is out by just what the clock overruled.

**Wrong guess.** That such a mote was enough even when it was met alone.

**Tests.** `test_a_mote_that_falls_back_twice_…` and `test_motes_whose_system_clocks_are_put_right_…`, in `tests/device/test_wrong_clocks.py`.

**Cost.** A wrong clock stands until a good flight has met two motes. And a mote that was overruled alone for being ahead, and whose system clock is then put right, still makes the covers in between later by that much, since its losses may have been dated too early.
