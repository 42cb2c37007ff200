# A mote that was paused from outside held up `submit --wait`

**Found by** an independent test of the operator's tools.

**How it showed.** On the ideal radio, a wait for another mote's reading had not ended after 150 s.

**Cause.** The clock waits for the slowest mote. Only a call to all motes continued a paused one, and neither a submission nor a wait makes one.

**Fix.** Every ten seconds the daemon continues all motes that should be up.

**Tests.** `test_a_mote_that_is_paused_from_outside_is_continued_with_no_command`.
