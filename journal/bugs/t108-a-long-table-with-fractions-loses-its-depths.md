# T108: a long table with milliseconds loses its depths

## How it showed
It was found by an independent test of loggers' files, on real daemons.

A table with a row for each depth stamped the rows of a profile 20 ms apart. It was refused, and `--skip-bad-rows` kept only the first depth. Release 0.6.0 kept all of them.

## The cause
`gathered` makes a profile of each written time, and `too_close`, from the fix of T97, then keeps one profile of each second.

## The fix
The rows of one second are gathered into one profile.

## The test
`tests/inputs/test_edges_of_the_checks.py`.
