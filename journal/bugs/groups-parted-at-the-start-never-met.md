# Groups that were parted when all booted did not find each other (open)

**Who found it.** An independent test of the fixes to the sleeping radio's tables.

**How it showed.** Two groups of 26 motes with five good links between them were parted for the survey's first half hour. On 52 processes none of 90 readings had sealed by hour 9, and in the simulator none of 300 by hour 30.

**The cause.** Motes that boot together need no sweep, since all hear each other's beacons. These had missed them, and so had no lost neighbour to look for. Their partial sweeps take 50 hours to cover the period, and a full table ignores those.

**What was tried.** A mote that had seen no seal after three hours searched as if it had booted alone. On processes 85 of the 90 then sealed. But every survey that had not yet sealed paid for the sweeps, and tests of the link layer's costs failed, so it was undone. The bug is part of S5.

**The test.** `test_groups_that_were_parted_when_all_booted_find_each_other` in `tests/mote/test_necks.py` is expected to fail.
