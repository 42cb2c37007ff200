# The `--wait` that `plan` advised ignored the terrain

**Found by** reading the plan.

**How it showed.** With the motes in range but behind a ridge, it advised a wait that would end before the first could be heard.

**Cause.** A mote counted as met once it was within the range of level ground.

**Fix.** The wait goes by the same looks, with the terrain's loss, that tell which motes a flight reaches.

**Tests.** `test_the_wait_lasts_until_the_first_mote_comes_out_from_behind_a_ridge`.
