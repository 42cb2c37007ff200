# T125: a day has a mean though some of its hours were withdrawn

## How it showed
An independent test of site files and means found it on real daemons.

An hourly logger was declared to log every six hours. Four of its hours were withdrawn, and did not go in again. The day had the mean of the other twenty.

## The cause
`whole_means` in `sites/periods.py` passes over withdrawn rows, even if no later revision has replaced them, and no declared slot is empty.

## The test
It is an expected failure in `tests/known/test_means_and_renamed_boreholes.py`.
