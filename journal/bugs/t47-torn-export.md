# T47: an interrupted export mixed two instants

**Found by** an independent test of the clients.

**How it showed.** After Ctrl-C, `hours.csv` was new and the series were old, and nothing said so.

**Cause.** The drafts took their places one by one, with signals let in.

**Mend.** Signals wait for the renames. A kill leaves `INCOMPLETE.txt`, and the next export then trusts no note.

**Test.** `test_one_that_is_stopped_at_any_rename…`, in `tests/exports/test_only_copies.py`.

[The page of its kind](t34-export-deletes-the-only-copy.md) has the costs.
