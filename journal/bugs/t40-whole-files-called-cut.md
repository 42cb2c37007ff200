# T40: whole files were refused as cut

**Found by** an independent test of the mends of [T33](t33-vanishing-rows-and-digits.md).

**How it showed.** A lone -127 among a failing thermistor's wild values, a depth of 1 in three rows beside 10, and midnights written as dates each refused a file.

**Cause.** Each sign of a cut asked only whether a cell was short and rare, and never whether the file had a place for the longer one.
And error codes were told from measurements by how many differed, because they were judged before the column's unit was known.

**Fix.** First came a guard, since every earlier mend had refused some whole file: `tests/inputs/test_whole_files.py` draws 2,400 of them, and 69 were refused. None is now.

| the last cell is | it is named only if |
| --- | --- |
| a temperature | it is no error code in its own unit. The count of codes is left only for fields of other quantities, which have no known range here |
| a depth | its time lacks the longer depth |
| a time | it is out of step with the rows beside it, or may have lost a zone |

**One rule for all three** was the aim. It exists as an invariant, at the top of `cuts.py`, but not as one piece of code: a number fits by its neighbours, a depth by its profile, and a time by the interval.
Having no sign at all would reopen T33.

**Asking the other way round** showed four wrong values, which are mended too (`tests/inputs/test_last_numbers.py`).
In a long table, a cut last time was never judged, and 10 cut to 1 passed if 1 was a common depth. And `1.30` was taken from an unended `1.30-`.
If the other rows ended in a comma, nothing judged a cut time, or any cut cell of a long table.

**What is left.** A whole file is still named if a cut one could have its bytes: a true `-9` beside `-999`, a rare depth at a time that lacks the longer one, or a date alone before a gap.
So is a date alone after a gap, since a dying logger may wake for one cut row. That befell 1 of 15,000 drawn files. The message says how to write the cell.

**Cost.** A logger that writes a cut row again, whole, has the cut one's value taken at the shorter depth too, if the survey has that depth. Those are the bytes of the whole file above.
If a cut doubles a depth, both of its rows are named.
