# S48: a leader closed its page without the half that had just come back

**How it showed.** Two halves of 32 motes met again across one link. Three of the next 138 readings took two hours to seal.

**The cause.** The first leader to find all 64 flooded again, so that the waiting readings would come. In that second wave the far half joined late, behind relays that had already reported, so nobody waited for it.
After 45 s without news the leader closed the page with 30 motes, and it could not seal. A leader did wait in that case, but only if a quorum was absent. Here 34 were, and the quorum was larger.

The next page could seal. But by then those three readings were over 75 minutes old, and old readings went oldest first, behind a backlog of over four hours.

**The fix.** A leader also waits if half of the members are absent, and only if the page cannot seal without them (`Owner._hopes_for_more`).
An old reading that is under two and a half hours old now goes before the backlog, and is four times as likely to be offered (`Stakes._ranked`).

**A wrong guess.** The commit that sends a census only once was suspected, since the test first failed there. The trace shows no offer at fault, so it seems only to have shifted the timing.

**The tests.** `test_two_halves_that_heal_out_of_phase_meet_across_one_link` in `tests/mote/test_sleeping_mesh.py`, and `tests/mote/pages/test_weather.py`.
