# M2: under fast clocks every mote erased sealed readings of the window

**Who found it.** It had been suspected by reasoning. An independent test of such suspicions showed it on daemons, in two ways.

**How it showed.** All clocks ran one and a half times too fast. Then either one flash took no writes, so that its readings sealed again and again, or two motes that had been down brought back a backlog.
Sealed readings of the window were on no mote, with never more than k offered in an hour.

**The cause.** Without the drone's word, a round could go once a window's readings had been taken since. That was worked out from the sealed batches, less each round's `max_age_hours`.
So a reading counted as often as it sealed, and a backlog was dated by its source's monotonic time, which had stood still.

**The fix.** Sources count instead. A vote says how many readings its mote has accepted since the round before, and the decision has the sum. A mote adds it to its tally only if it voted in that round before too.
Each reading is then counted once at most, and is known to be later than every round that the mote has voted in. With stripes, every mote counts for each stripe, against the k of the whole survey,
since the readings may all be offered in one. [docs/design.md](../../docs/design.md#making-room) has the rule.

**The tests.** `tests/mote/test_eviction_order.py`: `test_fast_clocks_evict_nothing_…` and `test_a_round_counts_only_…`. `tests/mote/test_failing_flash.py` shows that nothing seals again and again.

**What it cost.** Format 3. Up to three bytes in each vote and decision, for which a vote lists 27 shortfalls in place of 29. The counts of a round that fails, or that a mote misses, are lost, as are a source's at a boot.
Rounds are then protected for longer, so a full flash depends more on the drone's visits. Rounds from before an upgrade have no tally, and are protected until the visits free them or a window's readings have been counted.
An independent test of an upgrade near the full rate, with flights 40 hours apart, had readings refused for over a day for that; with two flights a day it had none. To count old rounds by the old rule would bring the bug back for them. That is [M16](m16-upgrade-stops-sealing.md), since which they only wait, and a boot loses no count.
