# A paused mote failed a live mesh, and two small errors

**Found by** an independent test of the rehearsal, and one of the clients.

**How it showed.** With one mote stopped by a signal, `down` waited for two minutes and the mesh failed. `submit` to a mesh that was down exited 2, and did not say which rows of a file were left. `to_xarray(every="1W")` raised pandas's own error.

**Cause.** The runner waited for every mote that is up, and nothing ever continued one. The other two errors were not caught.

**Fix.** A mote that holds up a call for ten seconds is sent `SIGCONT`, unless a fault has frozen it. `submit` exits 1, and `to_xarray` names periods that it takes.

**Tests.** `test_a_mote_that_is_paused_from_outside_does_not_fail_the_mesh`, `test_a_mesh_that_is_down_accepts_no_reading` and `test_a_period_of_no_fixed_length_is_refused`.

**Cost.** None.
