# T95: `--follow` took no row after its file was emptied in place

An independent test of the clients and connectors found it in 0.6.0. After logrotate's `copytruncate`, a logger that keeps its file open writes no new header. `--follow` said so once, and then ran on without taking a row.

Each file was read by itself. Now one that begins with a row, and cannot be read alone, is read under the header of the file before it. A `--follow` that is started on such a file still refuses it aloud, since it has seen no header.

The test is `test_a_file_that_is_emptied_is_read_under_its_earlier_header` in `tests/inputs/test_growing_files.py`.
