# T100: a row that lacks a cell stores a battery's voltage

## How it showed
It was found by an independent test of loggers' files, on real daemons.

In a table headed `time,0,0.5,Batt,Notes`, whose notes were all empty, one row lacked a temperature. It went in with no word, and the series had 12.61 °C. The fix of T83 did not reach this case.

## The cause
`Table.least_width` lets any row end before a column of notes, even if every other row has that cell.

## The fix
A row that ends early is faulty if it ends in an empty cell where other rows have more cells, or has a word in a column of numbers.

## The test
`tests/inputs/test_edges_of_the_checks.py`.
