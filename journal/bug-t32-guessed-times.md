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
