# T102: a clock that is set back passes unless the rows are exactly regular

## How it showed
It was found by an independent test of loggers' files, on real daemons.

An hourly logger stamped each row up to two seconds late, and its clock was set back nine hours. The file went in, with 16 rows nine hours out. The fix of T86 did not reach this case.

## The cause
`clock_set_back` in `inputs/loggers/changes.py` needs most steps to be exactly equal, and needs that step throughout the overlap.

## The fix
The rows after a step back are compared with the nearest rows before it, so neither exact times nor a whole overlap is needed. One of the real GeoPrecision files that come with `tsp` is now refused, since its clock was set back by an hour at a new start.

## The test
`tests/inputs/test_edges_of_the_checks.py`.
