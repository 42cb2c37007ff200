# T85: another logger's rows passed the check of serial numbers

## How it showed
An independent test of loggers' files found it in 0.6.0. A second logger's download went in when it was joined to the first, after the borehole was renamed, or when its number stood in a title.

## The cause
Only the first ten lines were searched, in one form for each maker, and one matching number was enough. The note of earlier files was named after the records' layout, and kept for one user.

## The fix
Every line that is no sound row is searched, as are the headings that are read, and every number must be the deployment's. The note goes by the station's name and the logger's label, former ones too. It lies beside the site file, with a copy in the user's own folder. If it cannot be written beside the site file, the number must be declared.

## The option that lost
Requiring `serial` for every file that states one needs no notes. But it would stop every Campbell, HOBO, GeoPrecision and RBR logger of a running survey at the upgrade.

## A plain file, which states no number
If a new logger's plain file went in before the site file had that logger, its rows from camp were good values. Release 0.5.0 had flagged them where they lay between the old logger's.

`sites/swaps.py` now flags them as conflicts wherever the archive gives cause. Rows from after the swap that carry the old label put the download that brought them in doubt, back to the last row that the mote took before the swap. The doubt is lifted if the new logger's own rows of those times differ. It is also lifted if the new logger has only later rows, and the old label's rows run on evenly from the first. Rows that alternate with the old logger's are in doubt too.

The values can give cause too. If a depth leaps by over 3 °C beyond all that it has read, and stays clear of it until the swap, those last rows are in doubt. That holds only for rows which went in after the swap, and a user who withdraws them and submits them again is believed.

The cost is that the old logger's last download may be flagged until the new logger's file is home, or until both are submitted again.

## What is still open
Two cases have the very same bytes as a sound history, and their rows from camp stay good values if those are within 3 °C of what the ground has read, or outnumber the old logger's, or are not a borehole's. One is a file that goes on evenly from the old one's last row, and is never submitted under its own label. The other is a file that lies wholly between the old logger's last row and the swap.

No rule over the archive can tell those from the old logger's own last download. The one safe rule is to flag the last download before every swap that was entered late, until the user submits it again under a label. That would take good values from sound surveys, those already stored too, so it was not done. `tests/known/test_unseen_errors.py` shows both cases, with a camp at 1 °C. With one at 18 °C they are now tests that pass.

## The test
`tests/sites/test_origins.py`, from `test_no_edit_and_no_other_user_makes_the_check_forget` on.
