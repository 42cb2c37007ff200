# `merge` passed some holes in the observer's log

**Found by** an independent test of the operator's tools.

**How it showed.** With a zeroed sector over a flight's events, it said that the flight was never made. With one over a host's last events, a sealed reading was `pending`. It exited 0.

**Cause.** A hole showed only by missing numbers below a host's highest, and flights' events have none.

**Fix.** Any zeros leave the run unfinished, but for a torn tail, as a power cut usually leaves.

**Tests.** The last cases of `test_a_log_that_lacks_its_end_its_beginning_or_a_sector_is_no_shorter_run`.

**Cost.** Zeros that a power cut left among events that were not yet stored are refused too, until their lines are deleted.

A log that lacked only its last few lines still passed, which was [T12](t12-merge-passed-a-log-without-its-last-lines.md).
