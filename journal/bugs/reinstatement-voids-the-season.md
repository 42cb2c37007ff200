# After an upgrade or a recovery, a mote that came back voided every hour since

**Found by** an independent test of the operator's tools, on real daemons.

**How it showed.** Long after an upgrade from 0.2.0, a mote was retired, came back and was reinstated. All hours since the upgrade turned `unconfirmed` for good. After a `--recover`, two such motes did the same.

**Cause.** A roster that closed partly on the word of `--retire` is kept, so that it can open again. Any retired mote that spoke was taken to hold it once more, also one that the drone had seen leave it before it was retired.

**Mend.** Each such roster notes the motes that were not merely presumed silent. They count as having left it, just as they would had they never been retired. At an upgrade they are the members that are not retired, since no closing can have presumed those silent.

**Test.** `test_motes_that_were_not_presumed_silent_open_no_roster_by_coming_back`, in `tests/device/test_lost_records.py`.

**Cost.** One optional field for each such roster. Those that a version between 0.2.0 and 0.3.0 has closed lack it, and open again as before.
