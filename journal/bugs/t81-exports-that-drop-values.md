# T81: an export deleted an earlier export's values

## How it showed
An independent test of the clients found it in 0.6.0. An export of one borehole replaced a whole export in the same folder. And a routine export deleted a series that only a board's copy of the site file could read.

## The cause
The earlier files were compared with the archive, and not with the new export. So nothing was checked while the archive had only grown.

## The fix
An export with another selection is refused if its readings.csv lacks a reading of the earlier one. An export that leaves records unread, or chooses among boreholes, is refused if its raw tables lack a value of the earlier ones.

## What it costs
A folder can no longer be reused for a narrower part, such as the latest week. An export with `UNREAD` readings reads those raw tables that have changed a second time.

## The test
`test_a_part_does_not_replace_the_whole` in `tests/exports/test_only_copies.py`, and `test_an_export_does_not_delete_rows_that_it_leaves_out` in `tests/sites/test_edits.py`.
