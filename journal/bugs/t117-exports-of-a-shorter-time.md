# T117: an export with --from cut an earlier export's series

## How it showed
An independent test of the site files and their exports found it. It replaced a whole export with half of its rows, and was not refused.

## The cause
The guard compared readings.csv, which is chosen by the mote's times. The series are cut by the logger's times.

## The fix
An export of chosen times also compares the raw series with the earlier export's.

## What it costs
Such an export reads the earlier raw files that differ.

## The test
`test_an_export_of_a_shorter_time_does_not_cut_an_earlier_exports_series` in `tests/sites/test_edits.py`.
