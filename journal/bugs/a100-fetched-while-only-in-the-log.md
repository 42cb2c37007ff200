# A100: motes were told "fetched" of rows that were only in SQLite's log

**Who found it.** An independent test of the operator's tools, on real daemons.

**How it showed.** A flight was killed, and its team handed over `archive.sqlite`, as the manual says. The mote had meanwhile erased 920 of the 1,500 readings that it was told were home, and they were nowhere.

**The cause.** A commit is durable in the log, but people copy the one file. The log was moved into the file only for new rosters, and nothing looked at whether that had finished.

**The fix.** Every notice passes `NoticeGate` (`drone/notices.py`), which finishes a checkpoint first. That covers the notice of erased readings and the release of a duplicate board too. If a reader keeps the checkpoint from finishing, the mote is not told, and `fly` names it. To wait for the reader would stall the visit while the drone flies on.
`fly` and `archive check` now name a log that lies beside the file, or that was set aside. A mote's last notice is recognised as the archive's own by the visit's name, and not only by its time.

**What it cost.** One checkpoint for each mote that has new readings. With 30 motes on a virtual disk its median was 0.9 to 2.0 ms in three runs of 160, and the slowest 10 ms. A whole visit took 11 to 29 ms of the computer's time with it and without. A memory card will be slower.

**The test.** `tests/drone/test_notices.py` copies the file alone at each notice.
