# T103: plain titles of a zone or a unit go unchecked

## How it showed
It was found by an independent test of loggers' files, on real daemons.

Files with the titles `Time zone: (UTC-09:00) Alaska` and `Units: °F, Interval: 1 h` went in as UTC and °C, as their description said, with no word. The fixes of T84 and T86 did not reach these forms.

## The cause
The patterns in `inputs/loggers/statements.py` match only a statement that stands nearly alone on its line.

## The fix
A statement may stand anywhere in its line. The words after it are judged as a heading's are.

## The test
`tests/inputs/test_edges_of_the_checks.py`.
