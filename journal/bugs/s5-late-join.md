# S5: a parent closed its list before a child's last call

**Who found it.** `test_hints.py`, once format 3 had reshuffled its run.

**How it showed.** Five calls in a row with a mote's `Join` were lost. The sixth came 15 s later and was refused, so the mote missed the round.

**The cause.** A call's last try waits for one of the next two standby samples, which are 7.5 s apart. The parent allowed 6 s for late tries.

**The fix.** It allows two standby periods (`RoundLink.late_tries_s`).

**The test.** `tests/mote/test_hints.py::test_a_mote_whose_clock_jumped_while_it_was_down_finds_the_time[to zero]` again demands every mote in every round. Other changes have reshuffled that run too,
so its passing does not show this mend by itself.

**What it cost.** A tree takes 9 s longer to grow.
