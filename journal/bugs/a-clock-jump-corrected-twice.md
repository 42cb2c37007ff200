# A lost neighbour's clock was corrected twice for one jump

**Who found it.** A seeded test of reboots, `test_a_mote_that_had_lost_the_time_before_a_reboot_is_not_held_up_by_its_hint`, after changes to the round had moved its random draws.

**How it showed.** A mote's clock jumped, and it called out for its neighbours. One of them missed that call, and the two could still not reach each other 17 minutes later.

**The cause.** The first neighbour that answers shows the size of the jump, and the mote moves all lost neighbours' predicted clocks by it. Another rule aims every second series of calls to a lost neighbour as if it had shared the last jump that was seen. That was the same jump, so half of the series were aimed seconds wide. Release 0.6.0 does the same.

**The fix.** The second rule leaves out a neighbour whose clock has been moved already.

**What it cost.** One bit for each neighbour.

**The test.** `tests/mote/csl/test_shifted_clocks.py`.
