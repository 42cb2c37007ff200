# T124: --again brought a restart's mean back only by luck

## How it showed
An independent test of the site files and their exports found it. After eight restarts and a second submission, up to seven days still had no mean. The fix of T75 brought it.

## The cause
Two neighbouring records must have been taken with no number lacking between them. Only one copy of each was looked at, and the boots' random numbers chose which.

## The fix
Every copy counts.

## What it costs
The means of a station with a silence take one more pass over its readings.

## The test
`tests/sites/test_means_after_a_mending.py`.
