# T114: the rest of a split line gets a wrong date

## How it showed
It was found by an independent test of loggers' files, on real daemons.

A followed file was emptied after the first digit of `11/05/2025`. The rest of that line went in as a row of 5 January. Release 0.6.0 took no row of such a file.

## The cause
`Followed._logged_in`, from the fix of T95, trusts the first line of a file without a header, even if the file before it ended within a line.

## The fix
The first line of such a file is left out, and named, unless it begins as a whole date does.

## The test
`tests/inputs/test_edges_of_the_checks.py`.
