# Each question read the whole file of fates

**Who found it.** An independent test of heavy loads, on real daemons.

**How it showed.** After a flight had fetched 30,000 rows, the same file given again never got to its new row within a minute.

**The cause.** RAM had only the newest 10,000 fates. Any other took a search of the file, and was written again whenever the mote repeated its notice.

**The fix.** The daemon reads the file once, into [an index](../fates.md).

**What it costs.** Eight bytes of a daemon's RAM for each fate, and a read of the whole file at each start.

**The test.** `test_a_question_does_not_read_the_file_…` in `tests/device/test_fates.py`, and `benchmarks/fates.py`.
