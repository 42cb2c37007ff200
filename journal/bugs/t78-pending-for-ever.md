# T78: a dead mote's sealed readings counted as pending for ever

## How it showed
An independent test of everyday use retired a mote whose last report had 5 pending readings. The archive of 0.6.0 had all 5 as sealed, but `status` and the metrics went on counting them.

## The cause
The views summed each mote's last report, and never looked at what later flights had learnt.

## The fix
If the last visit fetched all that a mote kept, and the mote is no longer heard, its count is at most the number of its readings that the archive still has as pending. That costs one query for each such mote.

## The test
`test_a_dead_motes_readings_that_have_sealed_are_not_pending`, in `tests/watch/test_unknown_losses.py`.
