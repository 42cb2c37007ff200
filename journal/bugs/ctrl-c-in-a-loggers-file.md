# Ctrl-C in `submit --csv` did not say which rows were taken

**Found by** an independent test of the clients, as a lead. A test showed it.

**How it showed.** The command exited 1, which tells a sensor that nothing was accepted, though rows were.

**Cause.** Only the mote's own failures led to the advice.

**Fix.** Ctrl-C gives the same advice. `frostline sensor` then exits 3, as whenever the mote may have acted.

**Tests.** `test_a_file_that_is_broken_off_says_where_to_go_on` and `test_so_does_one_for_a_live_mesh`.
