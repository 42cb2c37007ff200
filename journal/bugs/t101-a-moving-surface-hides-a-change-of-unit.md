# T101: a moving surface hides a change of unit

## How it showed
It was found by an independent test of loggers' files, on real daemons.

A logger of five depths changed from °C to °F in mid-file, while its surface had a daily wave of 3 °C. The file went in, and the series had 26.96 °C at 5 m. The fix of T86 did not reach this case.

## The cause
`_is_converted` in `inputs/loggers/changes.py` needs every column to fit the conversion within 2 °F, so one lively column outvotes the rest.

## The fix
Most of the columns must fit the conversion, and no longer all.

## The test
`tests/inputs/test_edges_of_the_checks.py`.
