# T104: one repeated hour stops `--follow` for good

## How it showed
It was found by an independent test of loggers' files, on real daemons.

An hourly logger wrote one hour twice, with values 0.01 °C apart. `--follow` said so once, went on running, and took none of the later rows. Release 0.6.0 took them.

## The cause
`clock_set_back` refuses the whole file for one repeated hour, and `Followed` takes no row of a file that is refused.

## The fix
One repeated row counts as a change of the clock only early on a Sunday of the seasons in which summer time ends. A column of states such as `OK` names no borehole.

## The test
`tests/inputs/test_edges_of_the_checks.py`.
