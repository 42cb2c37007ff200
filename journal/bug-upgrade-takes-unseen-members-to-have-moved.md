# An upgrade took members to have left a roster, though no flight had seen that

**Found by** an independent test of the operator's tools, on real daemons.

**How it showed.** Under 0.2.0 a roll call retired a mote, and two that had answered never got the new roster. After the upgrade the mote was reinstated. The three sealed under the old roster, cut off, and an hour was `complete` without their reading.

**Cause.** [The roster that stands for those which 0.2.0 closed](bug-upgraded-archive-cannot-reinstate.md) counted every member of the newest as having moved. So one mote's return did not open it. And if it did open, any one more visit closed it.

**Mend.** A mote has moved only if its last visit, as the archive has it, showed the newest roster. The roster opens when a mote that was presumed silent comes back while over half a quorum may hold it, and closes as a recovery's does.

**Test.** `test_so_it_does_with_members_that_never_got_the_next`, in `tests/device/test_lost_records.py`.

**Cost.** If 0.2.0's last flight changed the roster, no mote has shown the new one. To reinstate or hear a mote that 0.2.0 had retired then turns every earlier hour `unconfirmed`, and no mote counts until all but half a quorum have been met or retired, and for a window after. One more flight before the upgrade avoids that.
