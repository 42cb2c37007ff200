# T106: one download is refused as those of two loggers

## How it showed
It was found by an independent test of loggers' files, on real daemons.

With `--site`, a file was refused if its titles gave the serial numbers of its logger and its thermistor, or if it counted its rows under `S/N`. Release 0.6.0 took both.

## The cause
`serials_of` in `inputs/loggers/statements.py` takes nearly any serial number for the logger's, and reads a column of them even if it is ignored.

## The fix
A title's number counts only alone or after a word for the logger, and a column's only if its rows repeat it.

## The test
`tests/inputs/test_edges_of_the_checks.py`.
