# A120: a later seal ends a quiet debt

**Who found it.** An independent test of the fixes to flights and deadlines.

**How it showed.** The far side of a partition held pages while the near side was idle. A flight over the near side kept the deadline. Once sealing had gone on, the next flight over the same motes exited with 0, and moved the deadline past those pages.

**The cause.** A quiet [debt](../held-pages-owed.md) ends at the next seal, which shows only that the mesh is joined now. `HeldPages.debts` looks for the other signs only since the earlier flight.

**The fix.** A quiet debt stays, like any other, until enough of its motes have been met. Since [A126](a126-slow-loggers-are-overdue.md), a later seal ends it again if that seal brings no news of held pages.

**The test.** `tests/drone/test_owed_pages.py`.
