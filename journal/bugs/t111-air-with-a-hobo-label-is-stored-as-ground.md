# T111: the air under a HOBO's label is stored as the ground

## How it showed
It was found by an independent test of loggers' files, on real daemons.

A HOBO's column `Air Temp` with the label `2m` went in as the ground at 2 m, with no question. The fix of T70 did not reach this case.

## The cause
`_words_of_a_depth` in `inputs/loggers/columns.py` keeps only the label of such a heading.

## The fix
A word for the air, snow or water anywhere in the heading makes its length a possible height.

## The test
`tests/inputs/test_edges_of_the_checks.py`.
