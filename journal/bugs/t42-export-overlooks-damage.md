# T42: an export overlooked damage, and deleted the only copy

**Found by** an independent test of the clients.

**How it showed.** An export of another borehole, or one two flights after the damage, replaced series that the archive had lost.

**Cause.** Only the chosen motes were checked, and only recent damage was asked for.

**Mend.** The whole archive is checked before an export into an earlier one, and the series themselves are compared.

**Test.** `test_it_is_refused_until…`, in `tests/exports/test_only_copies.py`.

[The page of its kind](t34-export-deletes-the-only-copy.md) has the costs.
