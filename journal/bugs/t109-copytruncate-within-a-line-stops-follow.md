# T109: emptying a file within a line stops `--follow`

## How it showed
It was found by an independent test of loggers' files, on real daemons.

A followed file was emptied while its last line was half written, so the new text began with the rest of that line. `--follow` went on running, and took no further row. The fix of T95 did not reach this case.

## The cause
`begins_with_a_row` in `inputs/loggers/table.py` looks only at the first line.

## The fix
A file has no header if its first or its second line is a row.

## The test
`tests/inputs/test_edges_of_the_checks.py`.
