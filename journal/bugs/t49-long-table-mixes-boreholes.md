# T49: a long table mixed boreholes

**Found by** an independent test of the clients.

**How it showed.** A column `site_code` was passed over, so two boreholes became one.

**Cause.** Other columns were dropped before any were named.

**Fix.** They are named. One whose words change at one depth refuses the file, unless it is a flag or a note.

**Wrong guesses, and what is left.** A column of numbers under an unknown heading may be a counter, so it is only named.

**Cost.** Such a column must be taken out if it means nothing.

**Tests.** `tests/inputs/test_drawn_files.py`.

**A later test of the clients** mixed two boreholes under `id`, under `well` with numbers, and under `name` at different depths. A column that is headed like a name now refuses the file if two of its values recur, and either share a depth or share no time. `--ignore` lets it in (`tests/inputs/test_titles.py`).
Two boreholes with the same times and different depths have the bytes of one string whose sensors are named, so there the column is still only named as left out.
