# S4: a lone mote took over eight hours to refill on a radio that sleeps

It is mended in part. The rest [is open](../README.md#known-issues).

**Who found it.** An independent test of daemons on co-processors, with a record of clients' requests.

**How it showed.** A wiped mote had a quarter of a full window of 1,300 batches after three hours.

**The cause.** The twenty `Copy` frames that answer a request were queued as short messages. A queue keeps six of those, and each took a call and its acknowledgement. So the mote spent eight frames
on each codeword, ran out, and rested for 40 minutes.

**The fix.** Copies go as a train (`link_layers/round_link.py`). A mote that was short of frames looks again after 10 minutes (`repair/anti_entropy.py`).

**The test.** `tests/mote/test_refill.py::test_a_lone_wiped_mote_that_sleeps_refills_a_full_window`. Three hours after the wipe the mote held 311 batches before, on seed 1. On seeds 1 to 6 it now holds 1,077 to 1,268,
of which the last is all that are owed, and `check` passes each at a flight half an hour later.

**What it cost.** No format changes.

**What stays open.** Three of those six seeds were not done in three hours, and lossier links are slower. Every peer lists every round, at each try afresh, which takes a good part of the frames.
Asking with no pause between requests made it two of six, and was left out.

A mote that was down for a day and a half still lacked 268 of the 840 readings that it had missed, five hours later. Its own old rounds take the room. Its time stood still, so only a visit can show that they
have left the window, and a neighbour's word for that is only another clock's. No mend was tried, since it would erase codewords that a seal counts, for copies that none does.
