# T87: two boreholes were taken for one, and rows above a header vanished

## How it showed
An independent test of loggers' files found it in 0.6.0. A column headed `Event`, or with no heading, named two boreholes, and both went into one series. Rows above a file's first header were dropped under "took every row", if a counter came before their time.

## The cause
One list of words excused a column as a note, whatever it held. And rows above the header were sought only if the time came first.

## The fix
A note is excused only if most rows leave it empty. Columns with no heading are checked like any other, and so are columns of names in a table with a column for each depth. A line above the header that begins as the rows do refuses the file.

## The test
`test_two_boreholes_are_not_taken_for_one_under_any_heading` and `rows_stand_above_the_header` in `tests/inputs/test_spoilt_files.py`.
