# T123: a renamed borehole forgets which rows were replaced

## How it showed
An independent test of site files and means found it on real daemons.

The right file went in, then a wrong one, and the borehole was renamed. The right file then went in again with two new rows, and `submit` said that it took every row. `keep = "last"` gave the wrong file's values.

## The cause
`_slot_of` in `sites/logger_rows.py` names a slot by the borehole's present name. A rename keeps the payloads, so the old rows count as taken, but their rivals are no longer found.

## The test
It is an expected failure in `tests/known/test_means_and_renamed_boreholes.py`.
