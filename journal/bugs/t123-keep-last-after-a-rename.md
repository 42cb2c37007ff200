# T123: a renamed borehole forgets which rows were replaced

## How it showed
An independent test of site files and means found it on real daemons.

The right file went in, then a wrong one, and the borehole was renamed. The right file then went in again with two new rows, and `submit` said that it took every row. `keep = "last"` gave the wrong file's values.

## The cause
`_slot_of` in `sites/logger_rows.py` names a slot by the borehole's present name. A rename keeps the payloads, so the old rows count as taken, but their rivals are no longer found.

## The fix
A row's rival is sought under every name and label that its logger has had, and the newest counts.

## The test
`test_a_grown_file_is_told_of_its_replaced_rows_after_a_rename`.
