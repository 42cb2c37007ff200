# T76: counts of lacking records were wrong

## How it showed
An independent test of the clients exported one day of 0.6.0, which lacked 6 records, and was told 478. `gaps.csv` gave 11 where about 90 were lost, with no sign that this was a lower bound. A test of the office found that the newest hours vanished from `hours.csv` after a merge.

## The cause
An export of a part kept each gap whole. The tables had no place for "at least", and a silence counted as a lower bound only if the records beside it were already dense. The office's last row was taken for its newest, which was mended with the office's file.

## The fix
`part_of` cuts a gap to the exported times, and counts its slots there. `gaps.csv` and `stations.csv` have the column `may_lack_more`, and every view and the NetCDF comment take "at least" from the same function. It is true of any gap in which the mote was silent or refused readings, since an event may have begun just then.

## What it costs
Two tables have one more column, at the end. More counts say "at least".

## The test
`tests/sites/test_means_and_counts.py`, from `test_a_count_is_right_or_is_called_a_lower_bound_in_any_part_of_the_series` on.
