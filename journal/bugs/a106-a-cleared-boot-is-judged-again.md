# A106: a `current` mote turned `behind` with no new fault

**Who found it.** [The recorded landslides](../recorded-landslides.md).

**How it showed.** A flight cleared a mote's restart, and the next one, which met fewer motes, called it `behind`.

**The cause.** A flight tells its first motes the time only once it trusts its clock. The mote's record of that visit is then too late to show which pages came before it, so its boot was judged again.

**The fix.** The drone already keeps the random mark of a boot that it met without telling the time. If the mote still has that mark, it has not booted since, and the earlier verdict stands. That costs nothing.

**What is left.** One mote that was killed in mid-round also turned `behind` once, after a backlog had sealed. That has not been repeated, and stays among the suspects.

**The test.** `tests/drone/test_cleared_boots.py`.
