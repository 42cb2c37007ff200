# T110: a look within the last line splits a profile

## How it showed
It was found by an independent test of loggers' files, on real daemons.

A logger wrote each row's time and depth, and its value a second later. Each new profile became two readings, the first without its last depth. The fix of T96 did not reach this case.

## The cause
`_may_go_on` in `inputs/loggers/reading.py` counts the unfinished line as one of the profile's rows.

## The fix
A last line that is left out as cut does not count towards its profile.

## The test
`tests/inputs/test_edges_of_the_checks.py`.
