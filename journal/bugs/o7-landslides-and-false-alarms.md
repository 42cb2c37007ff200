# O7: a landslide raised no alarm, and a return raised a false one

## How it showed
An independent test of the office found it in 0.6.0. A gateway's first call after a power cut raised `cut_off` for all motes, which then hid the real `silent_region`. A fifth of the motes died together with no alarm, since one had missed the round before.

## The cause
Alarms were made from each tick's changes, with one mark for "has been named". Time in which nobody watched counted as silence.

## The fix
The office keeps its open alarms, and one function in `office/open_alarms.py` derives the next ones from the motes' present states. Events are the differences, and `status` prints the same set. A region is any group that is large enough and was last heard within 90 minutes.

A long pause between a gateway's calls, with no round in it, does not count towards a mote's silence. Nor does the office's own downtime count towards a gateway's.

## What it costs
Motes that die during a gateway's power cut are named up to an hour after its return.

## The test
`tests/office/test_alarms.py` draws 40 seasons of landslides, returns and outages, and follows them as a webhook would.
