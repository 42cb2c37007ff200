# A logger's file with no header lost its first row

**Found by** an independent test of the clients.

**How it showed.** In a survey with no depths, a first row that warmed with depth passed for the header. `submit` took the other rows, packed for depths such as -8.5 m, and exited 0.

**Cause.** Nothing looked at the first column's heading.

**Fix.** A header that begins with a time is refused, with the form of a right one.

**Tests.** A case of `test_no_row_of_a_bad_loggers_file_is_submitted` in `tests/live/test_commands.py`.
