# M52: a twin was counted in the turns that it led

**Who found it.** A test of twins, when a change to the round made another mote the next owner. On 40 seeds of that test, 9 had failed before the change too.

**How it showed.** One of two boards under an id knew that it was a twin, and said so in every wave. A page sealed all the same on the other's vote, so a quorum with the first board might not decode it.

**The cause.** The other board was that page's owner. Its children take its id to have joined, and call nobody under it. A board that has just booted is not disowned by being named, and could lead the very next turn.

**The fix.** A mote that a page has named neither stands for owner nor votes in its own waves, until another's page has heard it alone.
A board that knows, and is sent a report of a wave that it is not in, asks that neighbour for the wave and joins.

**The test.** `test_a_twin_that_knows_keeps_the_other_from_being_counted_until_that_knows_too`, now on 20 seeds. The first half of the fix alone left those in which the other board starts the very first turn.

**What it costs.** A sound mote that was named for its own reboot, and is then elected, lacks one vote in that turn.

**What is left** is M4. A sleeping twin does not hear those reports, and one that is far from the owner may join after the seal.
