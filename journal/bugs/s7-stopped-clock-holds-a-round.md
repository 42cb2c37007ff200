# S7: a mote whose only clock stops holds its round up

**Who found it.** A reading of the round, after [the daemon's case](stopped-clock-stops-sealing.md) was mended.

**How it showed.** In the simulator only. One clock of 64 was stopped just after its mote had joined a round. On three seeds 0, 28 and 39 of the others' 175 or so readings were late, and the longest wait was 207 minutes.
A clock that ran at 0.3, 0.1, 0.03 or 0.01 of the right rate made none late on any of them. At 0.001 one seed had 26 late.

**The cause.** A mote answers probes at once, but reports and votes by its timers. Its parent gives up only a child that is silent, and so waits until the round's limit.

**Why it stayed open under the tree round.** Three ways were weighed, and none was built.

| way | but |
| --- | --- |
| a parent waits only so long for a living child | its own parent has waited longer, and would give up the larger branch first. And one fast clock would end the round for all below it |
| a child leaves if many probes come while its clock hardly moves | repeats and echoes look the same, unless the clock has all but stopped. Nothing probes a root in that way |
| probes carry the sender's time in the round | that changes the frames of every round, and a root would need the word of several children, any of which may be fast |

**What ended it.** The round of pages gives up a child that has sent no report for four minutes, whatever else it answers, and can spare its votes. On the same three seeds no other mote's reading is late. The stopped mote's own never seal.

**The test.** `tests/mote/test_stopped_clock.py`.

**What it cost.** Nothing.
