# Groups that were parted when all booted did not find each other

**Who found it.** An independent test of the fixes to the sleeping radio's tables.

**How it showed.** Two groups of 26 motes with five good links between them were parted for the survey's first half hour. On 52 processes none of 90 readings had sealed by hour 9, and in the simulator none of 300 by hour 30.

**The cause.** Motes that boot together need no sweep, since all hear each other's beacons. These had missed them, and so had no lost neighbour to look for. Their partial sweeps take 50 hours to cover the period, and a full table ignores those.

**The fix.** A mote that booted with all, and has seen no seal after three hours, searches as one does that booted alone. In the simulator 88 of the 90 then sealed, on two seeds, and on processes 85.

**What is left.** The readings of the first two hours are still late, which is part of S5. A shorter wait could make a large survey sweep whose first seal is merely slow, and was not tried.

**The test.** `test_groups_that_were_parted_when_all_booted_find_each_other` in `tests/mote/test_necks.py`. Its second case is expected to fail.

**What it cost.** While a survey has never sealed, its motes sweep from hour 3 on, ever more seldom, at 400 mJ a time.
An independent test had 60 motes, of which 35% were dead from the start, and a roll call at hour 3.6. On processes hour 3 cost a mote about 1,400 mJ where it had cost 130, and the backlog sealed later, though within its deadline.
The sweeps had come every 15 minutes. They now back off from the boot (`test_a_mote_that_has_seen_no_seal_since_all_booted_…` in `tests/mote/csl/test_parts.py`), and in the simulator that hour costs about 910 mJ. The backlog is still slower: 17 of 56 and 39 of 54 sealed within 66 minutes, where all had.
