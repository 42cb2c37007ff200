# T113: `--follow` drops a profile after a sensor dies

## How it showed
It was found by an independent test of loggers' files, on real daemons.

In a long table of 18 depths, the deepest sensor ceased to have rows. The 23rd profile after that was never offered and never named. Release 0.6.0 took it.

## The cause
The fix of T96 holds back a profile that may be unfinished. `Followed._added_in` works out which one that was from an excerpt of the file. Once the last full profile has left the excerpt, the held profile counts as already given.

## The fix
The row that really waits is never counted as known.

## The test
`tests/inputs/test_edges_of_the_checks.py`.
