# A record of many hosts was judged though it had holes

**Found by** reading `merge`, in an independent test of the rehearsal.

**How it showed.** If the observer's log lacked events, `merge` failed with a `KeyError`, or wrote a finished run in which a sealed reading was pending. A host whose outbox was lost counted as up for as long as its peers heard it, so its readings would pass for late.

**Cause.** Nothing compared the events that are there with those that there were.

**Fix.** A gap in a host's numbers leaves the run unfinished, which `report` shows and `check` refuses. A host that was heard for over ten survey minutes after its last event counts as frozen for that time, and `merge` says so.

**Tests.** `test_a_record_with_a_hole_is_not_judged` and `test_a_host_whose_last_events_are_lost_is_not_held_to_them`.

**Cost.** Such a run has no verdict. The observer's disk is still the only copy: the record is of a test, which can be run again.
