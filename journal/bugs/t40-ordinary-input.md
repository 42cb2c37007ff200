# T40: ordinary input was refused, and vast input late

**Found by** an independent test of the files that people bring, and one under stress.

**How it showed.** Refused were an error code of −2147483648, a column `Depth` of snow, a take-off 300 m off and the unit `masl`. A colon in a folder's name crashed Parquet. Ten million ids took 1.5 GB to refuse.

**Cause.** Each check was narrower than its purpose, pyarrow took a relative path for a URI, and limits were checked after the work.

**Fix.** A code that no record holds is missing. A table with depths in its headings is never a long one. A take-off may be 10 km off. Metres may name the sea. Parquet gets an absolute path. Counts of motes are checked as they are read.

**Cost.** Such a code is not kept among the raw values.

**Tests.** `tests/plan/test_ordinary_input.py`, `tests/inputs/test_drawn_files.py`, `tests/sites/test_own_rows.py` and `tests/sites/test_every_format_agrees.py`.

**A later test of the clients** found three more. An unread column of `hours`, or of the flags V, C and F, refused a table whatever was given; `--time-column` and `--unit` now settle those (`tests/inputs/test_what_a_file_says.py`).
And of 200 callers at once the daemon hung up on most, since each pushed out the oldest of 32. It now lets the others queue for a second first, which is what idle callers can cost (`tests/device/test_busy_socket.py`).

**Undone.** A test of the first two of those mends stored wrong values through both: a `Time` of 0600 was dropped, and °F under `remarks` passed for °C. So such tables are refused again (`tests/known/test_loggers_files.py`).
It also found a field note taken for a later part's title, a depth list turned over for a sensor in the air, and a title's UTC cancelled by any small number. Those rules now apply to less.

**Mended by the user's word.** Those options had failed because they were given for another purpose. `--ignore`, or `ignore` in a deployment, names the one remark or unread column that misleads, and each refusal prints it ready to paste.
It takes the whole line, since a switch such as "trust my zone" would also hide a later `# clock now set to UTC` from `--follow`. A column that is read cannot be ignored. The cost is one more option.

**Decimal commas.** The undone rule took any comma between digits for a decimal one. Now another mark wins only if, in more lines than the comma, it sets a date apart and leaves every comma within a number. Layouts are read as before.
The tests of both are in `tests/inputs/test_titles.py`, and seeds 433 and 522 are back in `test_whole_files.py`.
