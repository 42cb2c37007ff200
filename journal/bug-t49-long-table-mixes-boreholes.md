# T49: a long table mixed boreholes

**Found by** an independent test of the clients.

**How it showed.** A column `site_code` was passed over, so two boreholes became one.

**Cause.** Other columns were dropped before any were named.

**Fix.** They are named. One whose words change at one depth refuses the file, unless it is a flag or a note.

**Wrong guesses, and what is left.** A column of numbers under an unknown heading may be a counter, so it is only named.

**Cost.** Such a column must be taken out if it means nothing.

**Tests.** `tests/inputs/test_drawn_files.py`.
