# T83: short or cut rows went in

## How it showed
An independent test of loggers' files found it in 0.6.0. A row lacked one sensor's cell, and its battery's 12.61 V became the deepest temperature. A `-1.34` that a power cut had shortened to `-1` was a good value too, if the logger drops its zeros.

## The cause
A heading such as `Batt` or `flag` let a row end before its column, even if every other row had that column. And a number was checked for a cut only if its logger writes fixed decimals.

## The fix
A row may end early only before a column that holds no number anywhere in the file, since no value can then have moved out of it. GeoPrecision's housekeeping is the one exception, as its maker writes it in one row a day. A row has all of those cells or none.

A short last number of a logger without fixed decimals is left out and named if a gap, a header or a broken line follows it. So is one that is the start of its neighbour, and over four times as far from it as any step nearby. That row alone is left out, and the file is not refused, since the row may be whole.

An error code that was cut to a possible temperature, such as `-6999` to `-69`, went in too, since codes were left out of both checks. Such a row is now left out and named if it ends in the start of a code beside it. It is taken if one of the ten measurements on either side is within four steps of it, or if more than three of those have its very text. The cost is that a true `-6` is in doubt if a sensor gives nothing else but `-6999`.

## What was tried
- Refusing the file for such a row refused a real GTN-P table, and typed tables with gaps.
- `7.5` among quarters of a degree was in doubt, though no longer number of that column begins so. The column's resolution now counts.
- A table with a row for each depth omits its missing values, so a gap there is no sign of a cut.

## What is left
A cut number that no gap follows, and that lies within the series' own steps, has the same bytes as a whole one. Its error is then at most about four of those steps.

## The test
`lacks_a_cell` and `a_number_is_cut_before_a_gap` in `tests/inputs/test_spoilt_files.py`, and the spikes and cut codes in `tests/inputs/test_last_numbers.py`.
