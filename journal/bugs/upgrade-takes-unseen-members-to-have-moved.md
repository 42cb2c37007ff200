# An upgrade took members to have left a roster, though no flight had seen that

**Found by** an independent test of the operator's tools, on real daemons.

**How it showed.** Under 0.2.0 a roll call retired a mote, and two that had answered never got the new roster. After the upgrade the mote was reinstated. The three sealed under the old roster, cut off, and an hour was `complete` without their reading.

**Cause.** [The roster that stands for those which 0.2.0 closed](upgraded-archive-cannot-reinstate.md) counted every member of the newest as having moved. So one mote's return did not open it. And if it did open, any one more visit closed it.

**Mend.** A mote has moved only if its last visit, as the archive has it, showed the newest roster. The roster opens when a mote that was presumed silent comes back while over half a quorum may hold it, and closes as a recovery's does.

**Test.** `test_so_it_does_with_members_that_never_got_the_next`, in `tests/device/test_lost_records.py`.

**What a test of this mend found.** No such roster was kept if all motes had been on every closed one, so a mote that was added after the upgrade gave the same false `complete`. One is now kept then too. It lacks only later motes, so only they cease to count if it opens (`test_and_it_bears_only_on_a_mote_that_is_added_after_the_upgrade`).

It also found that one `--reinstate` voided the whole archive if 0.2.0's last flight had changed the roster, or if a spare had never been switched on. Visits since the upgrade now count, and ids that no roll call has heard do not (`test_but_visits_since_the_upgrade_show_that_members_have_left_it`). For the time before those visits that rests on the retired having been silent.

Last, dead motes that had only been written off kept that roster open, so added motes stopped counting, and `fly` said nothing. If 0.2.0 replaced only the first roster, that one is now kept as it was, and most of its members close it. Otherwise `fly` says how many are to be met or retired (`test_dead_motes_keep_it_open_only_if_it_is_not_known_and_that_is_said`).

**Cost.** One optional field in the record. A mote that 0.2.0 had retired may come back while over half a quorum, itself included, have not been seen with the newest roster. Every earlier hour then turns `unconfirmed`, and no mote counts until enough have been met or retired, and for a window after.
