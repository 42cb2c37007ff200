# Motes on slow disks gave the drone nothing

**Who found it.** A second independent test of the daemon's mends.

**How it showed.** With a second for each sync, two flights over four motes brought none of their readings.

**The cause.** A mote syncs twice before it answers the drone's time, and the drone gave up after 1.6 s. It lengthened its wait only for a reply that came twice while it was still asking that mote.

**The fix.** The drone times the replies of a mote that has kept it waiting, whenever they come. Two copies of one lie as far apart as the mote takes over a request, so it waits as long, up to its old limit of 2 s a try. Silence alone still lengthens nothing.

**The test.** `tests/device/test_drone_radio.py::test_a_mote_that_replied_after_it_was_given_up_is_waited_for_the_next_time`.

**What it cost.** The first visit to such a mote still fails, and the drone must stay until it answers a call again. Those four took about 30 s. The longer wait applies to every mote, and wears off over a hundred requests.
