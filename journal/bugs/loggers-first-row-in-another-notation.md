# A logger's file with no header lost a first row whose date was not ISO 8601

**Found by** a reading of the code, and then shown on a live mesh.

**How it showed.** Of three rows that warmed with depth, the first began with `2026/08/01 00:00`, `01.08.2026` or `1785542400`. `submit --csv` "took every row", which was two.

**Cause.** Only a date in ISO 8601 told a row from a header. Any later row in another notation is refused, so it took a file whose first row differs.

**Fix.** A first cell with three digits or more is a date, unless it says `time` or `date` and does not begin as a date does. An independent test showed that `01/08/2026 0:00 Local Time` and `1-Aug` still passed for headings, so such beginnings count too, with the months' English names. A first row with no date at all still cannot be told from a header.

**Cost.** A heading such as `UTC+01:00` is refused, with the form of a right one.

**Tests.** More cases of `test_no_row_of_a_bad_loggers_file_is_submitted`.
