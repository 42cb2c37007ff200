# M15: a full disk loses the fates beyond the last 960 (open)

**Who found it.** An independent test of the mends of M10, M13 and M15, with real daemons.

**How it showed.** With the disk full for 1,100 readings, a restart left 140 fates `unknown`.

**The cause.** The index holds 960 of a mote's own readings, and a finalised one makes way for a new one.

**The fix.** None. The index cannot grow within 64 KB. To read the log again at a boot would help only until it turns over, and to refuse readings would lose data for the sake of a notice. Neither was built.

**The test.** `test_more_fates_than_the_index_holds_outlast_a_full_disk` in `tests/device/test_fates.py`, which is expected to fail.

**What it cost.** Nothing.
