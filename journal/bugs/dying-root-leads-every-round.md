# A mote that died in every round made itself the root of the next

**Who found it.** An independent test of the core, on daemons with the radio that is always on.

**How it showed.** One mote of six took half the readings, died 35 s into each round, and booted three minutes later. It started about four rounds in five.
Of the other motes' readings, a third to a half waited over three hours, and one 12.8.

**The cause.** Each boot lifted its brakes. It had overdue readings, for which a mote starts a round whatever its neighbours say. And the motes that had lost it as their root
said nothing of when they meant to hold their election, so it was always the first.

**The fix** (`round/election.py`). A mote that has been in no round since its boot heeds its neighbours' word, also when it has overdue readings. A mote that has lost its root tells those who ask when its own wait ends.

**The test.** `tests/mote/test_dying_root.py`. On its three seeds the longest wait was 8.7 to 16 hours, and is now 1.1.

The first form of this missed the radios that sleep, as an independent test of it found: a hint counted as knowing of a round, and the others named no time. They now put off the parent that they lost, two minutes at a time. Naming the time of their election made rebooted motes miss a living root's retry.
On the board, over seeds 1 to 8, up to 139 of 171 readings waited over 90 minutes before that. Now at most one does.

**What it cost.** After a reboot, overdue readings wait for a round that a neighbour expects, which is at most an hour off. No format changes.
