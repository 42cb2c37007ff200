# A flash that failed one read in a hundred answered no visit

**Found by** seed 14 of `frostline torture --aimed --wear --radio cc2420`.

**How it showed.** A running mote did not answer a roll call, and was written off.

**Cause.** An opening reads every codeword of the blocks that have changed, and a reply may read many. One failed read dropped all of it, and the next try began again.

**Mend.** Each of those reads is tried up to ten times. One that still fails drops the reply, as before.

**Test.** `test_a_flash_that_fails_now_and_then_gives_the_drone_all_at_the_first_try`, in `tests/mote/test_failing_flash.py`.

**Cost.** None on a sound flash.
