# T85: another logger's rows passed the check of serial numbers

## How it showed
An independent test of loggers' files found it in 0.6.0. A second logger's download went in when it was joined to the first, after the borehole was renamed, or when its number stood in a title.

## The cause
Only the first ten lines were searched, in one form for each maker, and one matching number was enough. The note of earlier files was named after the records' layout, and kept for one user.

## The fix
Every line that is no sound row is searched, as are the headings that are read, and every number must be the deployment's. The note goes by the station's name and the logger's label, former ones too. It lies beside the site file, with a copy in the user's own folder. If it cannot be written beside the site file, the number must be declared.

## The option that lost
Requiring `serial` for every file that states one needs no notes. But it would stop every Campbell, HOBO, GeoPrecision and RBR logger of a running survey at the upgrade.

## The test
`tests/sites/test_origins.py`, from `test_no_edit_and_no_other_user_makes_the_check_forget` on.
