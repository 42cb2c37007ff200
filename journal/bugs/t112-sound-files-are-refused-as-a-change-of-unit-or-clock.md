# T112: sound files are refused for a change of unit or clock

## How it showed
It was found by an independent test of loggers' files, on real daemons.

One file was refused because its only sensor went from a room at 21.5 °C into ground at -5.6 °C. Another was refused because it joined two downloads, of which the second filled a gap in the first. Release 0.6.0 took both.

## The cause
In `inputs/loggers/changes.py`, `unit_changed` trusts a single column, and `clock_set_back` counts a time that was absent as one with other values.

## The fix
One column casts no doubt on a unit that the file states, and only rows of the same time are compared.

## The test
`tests/inputs/test_edges_of_the_checks.py`.
