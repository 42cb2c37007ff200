# A logger's file with no header still lost its first row if its times ended in Z

**Found by** an independent test of the operator's tools.

**How it showed.** `submit --csv` "took every row", which was two of three.

**Cause.** A header is put in lower case, and a time with `z` was no time, so the row passed for a header. So did one at `T24:00`.

**Fix.** A row that begins with a date is no header, whatever follows.

**Tests.** Two more cases of `test_no_row_of_a_bad_loggers_file_is_submitted`.
