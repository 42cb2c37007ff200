# S80: several full pages in a row failed on harsh ground

**Who found it.** The runs of the twelve weathers on [0.6.0](../weathers-of-0-6-0.md#full-pages-fail-s80). A second report, of a leader that left its own round, came from a trace of a backlog after a partition.

**How it showed.** Among 3,000 motes, one page failed for too few votes, and so did the next few, even in calm weather. Seals were late for an hour or two.

**The cause.** A relay still held the page that had failed. It took a part of each train of the next page, dropped that for want of RAM, and asked again. Its parent took this for progress, and spent its hour's frames in seconds.

Two more mistakes about RAM made the first failure likelier:
- A relay that held a full page never had the room that it asked for to leave a child's own readings out of a batch, though it had planned its frames that way.
- If an offer was too long for a call, the batch behind it was copied for each child, with no look at the RAM. 17 KB of such copies made a leader give up its round.

**The fix.** A mote makes room for a whole message before it takes any, and a page that no longer moves goes first. Otherwise it tells the sender to wait. A batch is abridged whenever the result fits, and is never copied. [No frame in vain](../no-frame-in-vain.md) has the rule and its measurements.

**What it cost.** An answer that says "no room" is one byte longer, which 0.6.0 ignores. Such a sender still repeats its trains. A child may wait 25 seconds for a sibling, where it waited 8.

**The tests.** `tests/mote/pages/test_flow_control.py`, in which a sender spends under 96 frames in six minutes on a full receiver, where it spent 1,164. `test_page_trunks.py` has the test of abridging.
