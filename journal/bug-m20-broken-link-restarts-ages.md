# M20: further damage beside a broken link puts expiries off (open)

**Who found it.** A reading of [the fix for a damaged last entry](bug-damaged-last-entry-restarted-ages.md).

**How it showed.** On one simulated mote. Its flash was restored in part, and it booted. Eleven hours later two bits flipped, and it booted again. Its reading was still pending an hour after it was due.

**The cause.** A boot that finds a broken link begins the window of each pending reading anew, unless all damage is known. One checksum stands for all that, so further damage makes the link new again.

**Why it is open.** The log does not say which link was allowed for. The set-back that the first boot wrote cannot stand in for that, since the other history may hold one too, and a reading would then expire early. It takes a new field in the state.

**The test.** `test_further_damage_beside_a_known_broken_link_puts_off_no_expiry` in `tests/mote/test_set_back.py` is expected to fail.

**What it cost.** Nothing.
