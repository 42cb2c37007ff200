# T97: rows within one second became conflicts with no word

An independent test of the clients and connectors found it in 0.6.0. Four rows a quarter of a second apart went in under "took every row", and the export called them a conflict.

A record keeps its time to the second, and nothing compared the rows after that. Now each later row of one second is a bad row, and is named.

The test is `test_rows_within_one_second_are_named` in `tests/inputs/test_spoilt_files.py`.
