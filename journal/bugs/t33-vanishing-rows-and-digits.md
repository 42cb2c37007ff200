# T33: rows and digits vanished

**Found by** an independent test of the files that people bring, and one of the clients.

**How it showed.** A row whose time was `#VALUE!` was a remark. `-1` of `-12.73` was taken though zero bytes followed it. 3.2e-16 came home as 0. A layout that was cut in its last number was taken with a warning.

**Cause.** Remarks were told by their first letter. Zero bytes were stripped and forgotten. A record rounds to 15 decimals.

**Fix.** A line with a value is no remark. `inputs/loggers/cuts.py` has the signs of a cut: zero bytes, an open quote, and a last number with fewer decimals than eight other rows or more have. Rows that only note an event are named, and so is the line of every bad row.
A value that would lose over a billionth is a bad row, and lesser rounding is told. A layout's last number needs a line break, unless it has as many decimals as each earlier one.

**Wrong guesses, and what is left.** A row that is cut within its last cell, and then ended, cannot be told from a whole one if the logger writes no trailing zeros. The bytes are the same.

**Cost.** A typed layout that ends in a whole number needs its line break. A program that packs 1e-17 gets a `ValueError`.

**Tests.** `tests/inputs/test_drawn_files.py` cuts 2,400 files. Also `tests/sites/test_own_rows.py` and `tests/inputs/test_tables.py`.

**An independent test of this mend** found that a cut in the first eight rows hid all later ones, and that `-888.88` was called cut. The habit is now judged on the whole file, without error codes. It also found that 5.6e-17, printed for 0, had become a bad row. A value under 1e-12 of its column's median is now rounded, with the note that says so. Going by the largest was wrong: one large value had true small ones rounded, and a test's data was changed to fit until a review caught it.

**A second such test** found cuts missed at one decimal or beside other columns' habits, and a tenth of a sound file called cut for one padded value. The last column is now judged by its own padded and short values. `--follow` keeps the habit from file to file, and says so if it took a row before its fault showed.

**The habit became a vote.** Each of those mends had added a threshold: eight rows, a share of 80%, runs of three, a fixed count of digits. Reading them again showed what each let through.
Three cuts in a row were "another habit", as a dying battery makes them. A logger that was given other decimals in mid-file had no habit at all. `1.230` passed for `1.230E-05`. In a table with a row for each depth, only the deepest was judged.
And an error code of 0 that the site file declared was called cut, which stopped the test of T46.

`inputs/loggers/last_numbers.py` replaces them. A padded number says that the logger writes nothing shorter, a shorter number says that it does, and the nine nearest of those vote. The other columns, or the last followed file, count for three.
A logger that drops its zeros gives no such sign. There a number is named if it is the start of the one beside it, and lies over 0.5 and over ten of the nearby steps from all its neighbours. So the cut that does most harm, `-1` for `-12.73` in steady ground, is caught for any logger.
I tried to spare a number that no value of its column could begin with, such as 0 among 32.0, and dropped that on paper: it would pass `-12` of a true -12.73 among -1.50.

What still passes cannot be told from a whole number: a small or unsteady change from a logger that drops zeros, a table of under eight values, and cuts that outnumber the padded numbers around them.
`tests/inputs/test_last_numbers.py` draws 600 whole files in ten ways of writing numbers, of which no row is named, and 240 with cuts, all of which are.

**A third independent test** found the long table and the declared code too, and a cut before a trailing comma, which the vote had already mended. It also found that a correction rounded 2.5e-11 to 0. Corrected values are now rounded by their size (`tests/sites/test_fine_values.py`).

**A fourth such test** found a wind from 3 degrees, between 352 and 357, called cut. The leap of a field is now measured round the circle too.
It also found no cut seen among values that could be error codes, as 78 °F or a column of -6999. Those now count if most of their column are like them. A rare depth that ends its line and begins a common one is named, and an unended first row waits for its unit.

**A fifth such test** found that codes and true values then judged each other. Codes now never vote, unless so many differ that they are measurements, but they count as neighbours of a stunted number.

**A sixth** changed the decimals of a logger that writes one row a file. The last file's three votes renewed themselves, so every later row was called cut. Each file that breaks the habit now costs it a vote, so two rows are named at most, and none if all columns changed alike.

**A seventh** cut a number within four rows of `-9999`, and it was taken. The code counted as a neighbour, so the column looked unsteady.
A number is now also judged by the true values of its depth within four rows, and by the nearest four on either side, however many codes lie between. Both are needed: few may be left in the first, and the second may span an outage in which the ground warmed.
The same mistake passed `-69` of a nearby `-6999` among true values, which is named too.

My first try named a true -9 among -10 near `-9999`, in 11 of 400 drawn files of whole degrees, so the start of a code must be over 2 degrees out. It also judged a long table's number by another depth's.
Of 4,800 drawn whole files that hover at the start of their code, 84 are refused, as many as before. All are among those in which three rows in ten are codes.
An independent test of this mend found a true -2 amid -127 called cut, for a -2.5 beyond them. Codes now judge only a number that begins the cell next to it.
