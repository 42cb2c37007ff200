# K28 and S5: sleeping groups forgot their only link, or never found it

**Who found it.** A reading of `_across_a_neck`, and a test that was expected to fail.

| how it showed | cause | fix |
| --- | --- | --- |
| Two groups of 24 had one link. Its ends rebooted, it was down for 2.5 hours, and a mote was switched on beside each. Nothing sealed in the 3.5 hours after it came back | A full table spares a link by the neighbours that its ends share. A reboot forgets those, and then the longest silent gives way | A neighbour that was in the tree when it last answered gives way last. The only link across a neck is in every tree. The hint keeps that through a reboot |
| Two groups of 26 were parted for their first half hour, and nothing ever sealed | Motes that boot together do not sweep. A partial sweep reaches one neighbour in 150, and a full table ignores it | If a turn still has too few after 25 minutes, and none has had enough, the mote searches as if it had booted alone |

**The tests.** `test_the_only_link_is_kept_by_ends_that_have_rebooted` and `test_groups_that_were_parted_when_all_booted_find_each_other` in `tests/mote/test_necks.py`.

**What it costs.** A bit for each neighbour. In a survey that cannot seal from its start, each mote sweeps at about 400 mJ a time, at first every quarter of an hour and then ever more seldom. Motes that are switched on one by one always did.
