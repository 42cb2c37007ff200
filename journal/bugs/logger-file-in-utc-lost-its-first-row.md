# A logger's file with no header still lost its first row if its times ended in Z

**Found by** an independent test of the operator's tools.

**How it showed.** `submit --csv` "took every row", which was two of three.

**Cause.** A header is put in lower case, and a time with `z` was no time, so the row passed for a header. So did one at `T24:00`.

**Fix.** A row that begins with a time, or with anything of the form `2026-02-01`, is no header. The first mend split the cell at `T`, which an independent test showed to miss `2026-02-01Z` and to refuse the header `20230815_time`. An empty first cell is a header's, as pandas writes it.

**Tests.** Two more cases of `test_no_row_of_a_bad_loggers_file_is_submitted`.
