# T124: `--again` brings back the mean of a restart only by luck

## How it showed
An independent test of site files and means found it on real daemons.

A mote restarted on each of eight days. After its file went in with `--again`, as the manual advises, up to seven of those days still had no mean. Release 0.6.0 gave them all.

## The cause
`silences_in` in `sites/silences.py` looks only at the copy of each row that has the highest number. Each boot draws its numbers at random, so that copy may be from before the restart.

## The test
It is an expected failure in `tests/known/test_means_and_renamed_boreholes.py`.
