# S22: sound motes held no rounds for hours

**Who found it.** An independent test of the round, and one of the project's own suspicions (K10), on real daemons.

**How it showed.** Eight motes were paused, woke for one round and died. The other six then held no round for nine hours. And two motes that were heard, but hardly heard anything, took every turn of seven sound ones.

**The cause.** In both, something that others had said put a mote's turn off, and nothing checked that it still held.
The paused motes found the round too soon, so the six took their own clocks for fast, and held back for 20 periods. The deaf pair's wave put off everyone's turn by a period, each period.

**The fix.** A mote asks. There is one new question, "is a turn due?", with two answers.

- A mote that takes its clock for fast asks up to five neighbours once a turn is overdue. It holds back only while most of those that answer say no. Otherwise it leads, two periods late.
- A mote whose reports were given up, or that has followed two turns with no terms, asks each caller before it follows the wave (`mote/pages/callers.py`). With no answer it is in a partition like any other. This replaces the rule for groups of up to a sixth of a quorum.

**The tests.** `tests/mote/pages/test_page_turns.py`, with deaf groups of 1 to 8 among 11, heard by one mote or by all.

**Wrong guesses.** The first mend let the motes follow each deaf wave, and then hold a turn *aside* that others ignored. It failed three tests. The reports to the deaf parent had spent every mote's frames, so the turn aside could afford nothing. The harm is in following at all.
A hold that doubles with each sudden turn was dropped on paper: a second brief contact would again cost over three hours.

**What it costs.** Up to two turns are still lost when a link first turns lopsided, and one whenever a question gets through by luck. A wary mote spends two frames on each new caller, and keeps up to six waves, in 280 bytes.
