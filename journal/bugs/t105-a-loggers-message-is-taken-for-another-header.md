# T105: a logger's message is taken for another header

## How it showed
It was found by an independent test of loggers' files, on real daemons.

A dated line with the cells `WARN,low battery,sleeping` refused its file, even with `--skip-bad-rows`. Release 0.6.0 named that line and took the others.

## The cause
`Table.require_one_header` takes any faulty line that is wider than the header, and ends in words, for a header.

## The fix
A faulty line is a header only if a cell ends in a word for the time, or its words run on from a number or name a unit.

## The test
`tests/inputs/test_edges_of_the_checks.py`.
