# A curve was drawn across gaps of three days

**Found by** an independent test of the mends of T3 to T5.

**How it showed.** An hourly logger woke for two rows every three days, and `watch` joined them all.

**Cause.** T5's mend took the median of seven steps for the usual one, so long steps that alternate with short ones passed for a new interval.

**Fix.** A step is drawn only if it is in a run of four of which none is much shorter, as docs/watch.md says.

**Test.** `test_no_line_bridges_the_gaps_of_a_logger_that_works_in_fits` in `tests/watch/test_archive.py`.

**Cost.** Extra rows close together, among a logger's regular ones, may break the line beside them. Every profile is still drawn.
