# T51: a short row was taken with its cut number

**Found by** an independent test of the clients.

**How it showed.** A row with three cells of five gave −1 for −12.73.

**Cause.** Only the cells up to the last wanted one were required.

**Fix.** A row may end early only before columns that loggers leave out, or where most rows do. TOA5's never may.

**Wrong guesses, and what is left.** The first mend doubted only a row that ended at a wanted cell, and so missed one that lacks a cell in its middle.

**Cost.** A typed row that alone lacks its last comma is named.

**Tests.** `tests/inputs/test_drawn_files.py`.

**An independent test of this mend** found two rows that ran together and fitted the header. A second time, where most rows have none, now makes a bad row. A cut within a station's name no longer refuses the file.
A later test found a time in a note taken for such a row, so a number must follow it.

**A third independent test** ran a row on after a cut in a table whose time comes first, and a battery passed for a temperature. Run-ons had been looked for only where the time is not first, and only at the start of a cell.
Now any later cell that ends in a date of the same form as that of its row shows one. A row that is longer than the others, and fills their empty last cell, is named too. `tests/inputs/test_other_columns.py` cuts at every byte after the first cell, for every order of four columns and four forms of date.
It also found whole rows refused, since a spreadsheet had ended them before a column `observer`. Rows may now end before any columns that are mostly empty, whatever their headings.
