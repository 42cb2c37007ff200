# T32: times were guessed

**Found by** an independent test of the files that people bring.

**How it showed.** 08.01.2025 was always 8 January. A time of day in a column of its own was dropped. Rows with no zone counted as UTC.

**Cause.** One order was ruled out as nobody's custom. Only the first row's next cell was looked at for a clock. UTC was a documented default.

**Fix.** All three are gone. `time_columns.py` finds the date, the clock and AM or PM in any order of columns. If no row has a time of day and another column may, the file is refused. So is a table with any time that names no zone.
A heading's `AKST` with a zone that is in summer time is asked about, and a title's `z` or `+1200` is no zone.

**Wrong guesses, and what is left.** GeoPrecision seems always to write the day first, but no specification says so, and so it is asked too. Its `Delta Time` is only named, for the same reason.

**Cost.** Tables with no zone need `--zone`. Dates with points need `--dates` until a day passes the 12th.

**Tests.** `tests/inputs/test_drawn_files.py`.

**An independent test of this mend** found that a station or a note `PM` moved times by 12 hours, which was new. A column is now the half of the day only by its heading, or if it has both words and nothing else, beside hours of 1 to 12.
It also pointed to hours under `Std`, which no list of words had. Beside bare dates, any unread column whose numbers could all be hours is now named, and refuses the file if rows share a date.

**A second such test** found that a column with only PM was then passed over. It is now asked about.

**A third independent test** found that the first dated column was still taken unasked: `Received time` for `Measured time`, or a date with a fixed 12:00 beside the true time of day. The earlier mends had gone by headings, and only where the time was lacking or midnight.
Now any column that is not read is a rival if most of its cells are times, they differ from the time that is read, and they change. The command then asks for `--time-column`, or `time_column` in the site file. TOA5 states its column, and is never asked.
It also found `22:00-23:00` read as UTC-23. An offset that no zone has is now a bad row, and ends that move with the hour, or contradict `--zone`, refuse the file. One lone `06:00-07:00` with no `--zone` is what ISO 8601 says it is.
The cost is an option for files that give both local time and UTC without offsets. `tests/inputs/test_other_columns.py` tries each order of such columns.

**A fourth such test** found `--time-column` joined to the date or time of the other pair. Its partner is now the column that is headed alike, or the only one, and else the file is refused. Seconds since 1970 under a heading for time are a rival too.
The same instant with an offset, a version, and the time of a maximum no longer are. One odd row had cleared all intervals of doubt, so most rows now decide.
Reading the sample files of `tsp` before and after these mends showed one step back: the ids of GTN-P have eight digits, and had become a rival. A bare number now is one only under a heading for time.

**A fifth such test** found a named date joined to any lone clock, and a second zone in a remark passed over. Both now refuse the file. Daily rows over a change of summer time, milliseconds, and narrow remarks with a digit no longer do.

**Two more, from a test of the last mends.** One unclear title hid the zone that another stated, so a different `--zone` won unsaid. And a named date took any clock that stood next to it. Both exceptions are gone, and the command asks (the last two tests of `tests/inputs/test_other_columns.py`).

**A later test of the clients** found that one unknown word, as in `Fecha Tiempo, GMT-03:00`, let the site file's zone overrule the file's. An unclear text still names no zone, but the given one must now be among those that it mentions.
A file whose label is wrong has to be edited. A zone that only a later part names is asked for too (`tests/inputs/test_what_a_file_says.py`).
A test of that found a place or a height in a title taken for a zone. Only titles that speak of times or zones now count.
