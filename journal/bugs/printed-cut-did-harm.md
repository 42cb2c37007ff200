# The command that a damaged live log printed did harm

**Found by** an independent test of the operator's tools.

**How it showed.** For a mesh in `north basin` it deleted the file `north`. On a running mesh it made a larger hole, and `submit` gave no id for a reading that it had sent. For zeros in the first line it emptied the log.

**Cause.** The paths were not quoted, and the command asked neither whether a daemon still wrote nor whether anything would be left. `submit` read the log only afterwards.

**Fix.** The paths are absolute and quoted, and the cut takes the daemon's lock. None is offered for the first line. `submit` reads the log first.

**Tests.** `test_the_printed_cut_harms_no_other_file_and_no_running_mesh` and `test_no_cut_is_advised_that_would_leave_no_log`.

**What a test of this fix found.** A daemon saved the whole error, so `status` printed the cut after the log had been restored, and running it cut a sound log. The way on is now a second line, which is not saved (`test_no_cut_is_advised_once_the_log_is_restored`).
Zeros in the last line pass the first reading, so `submit` now names the reading that it has sent (`test_a_reading_that_was_sent_is_named_though_the_log_then_proves_damaged`).

**Cost.** The command needs `flock`.
