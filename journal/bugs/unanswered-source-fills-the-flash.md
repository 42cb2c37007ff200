# A source that never heard a decision filled every other flash

**Who found it.** It had been suspected by reasoning. The test below showed it.

**How it showed.** One of six motes lost power in each round, just before the decision, at 26 readings an hour. Its readings sealed in every round, and it never learnt of that.
After 35 hours the others had no room, and at hour 71 their oldest readings had waited for 39 hours. Nothing was lost.

**The cause.** A reading became backlog, which takes only spare room, when its source heard a decision. A boot forgot even that. So such a source offered all that it had as new, in each round.

**The fix.** A source counts the rounds that have had its readings since it last heard a decision, and a boot finds them on flash (`Store.unanswered`). A reading that was over 96 minutes old in such a round is backlog.
After three such rounds over three hours, the source sends only what it has accepted since the last, until it hears a decision. In the same test no other mote's reading then waits for 90 minutes.

To treat every reading as backlog after one such round would have delayed the readings of sound motes each time that a root died.

**The tests.** `tests/mote/test_room.py`: `test_a_source_that_browns_out_…` and `test_a_source_that_hears_no_decisions_…`.

**What it cost.** No format changes. The readings of such a source, and any that is no longer urgent after a lost round, seal a round later.
A source that hears a decision now and then still has some of its readings stored more than once.
