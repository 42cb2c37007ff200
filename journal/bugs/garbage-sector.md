# One sector of garbage in the archive crashed `fly` and `export`

**Found by** an independent test of the mends of the archive, on real daemons.

**How it showed.** About one random sector in 500 ended every command in an `OverflowError`.

**Cause.** A huge size in a row's header, before a float, gave an offset that `struct` cannot take, and that error was not among those expected of a damaged row.

**Mend.** Such a row is passed over like any other that is damaged.

**Test.** `test_a_row_with_a_huge_size_is_passed_over`, in `tests/drone/test_archive_pages.py`.

**Cost.** None.
