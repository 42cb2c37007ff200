# A101: a flight with an old archive let motes erase

**Who found it.** An independent test of the operator's tools, on real daemons.

**How it showed.** A flight said `OLD ARCHIVE`, and advised flying with the newest one. The operator put that in its place, and 966 readings that only the old one had were lost.

**The cause.** The notices that let a mote erase took no account of the archive's state, and the advice allowed replacing it.

**The fix.** No notice is sent while the archive is old or lacks a flight (`drone/notices.py`). A cut-off mote may be met before anything shows that, so all advice is now to merge.

**What it cost.** Until the merge, or a flight over all motes, a full mote that cannot seal goes on refusing readings, and pending readings are listed again at each visit.

**The test.** `tests/drone/test_notices.py`.
