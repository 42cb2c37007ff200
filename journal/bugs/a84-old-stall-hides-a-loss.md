# A84: an old stall made a later loss pass for a restart

**Who found it.** An independent test of the core, on real daemons.

**How it showed.** A lost block of 30 pending readings was named by no row of `missing.csv`. That takes a stall or a step of the clock earlier in that boot, and a hole that ends where a boot's numbers could begin, as one in 256 does.

**The cause.** [The mend of A46](a46-boots-invent-missing-readings.md) ignored the uptime of any boot whose clock had ever had a gap. So nothing showed that the mote had run on across the hole.

**The fix.** Such an uptime can only be too short. It now shows that the mote ran, though still not when it booted.

**The test.** `tests/device/test_named_stretches.py::test_an_old_stall_makes_no_restart_of_a_later_hole`.

**What it cost.** Nothing measured. Two reports with a new gap between them pass for one boot if every count has grown, so a restart there could be named as a loss.
