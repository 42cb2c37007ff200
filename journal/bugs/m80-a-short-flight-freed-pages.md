# M80: a flight that met one mote undid the guard of a lost window

**Who found it.** An independent try to break the first mend of [M67](m67-a-window-lost-in-a-rollback.md), on real daemons.

**How it showed.** With one short flight added to that history, 840 sealed readings were lost by the printed deadline.

**The cause.** Pages from before any visit were taken to be fetched, even if the visit was to another mote. And the mote that was met ended its doubt before it was handed the longer window.

**The fix.** No visit frees those pages. The doubt ends only when the drone begins to fetch from that mote.

**What it costs.** A mote that no flight has met since its start stores no more pages once an overload has filled its flash, even if flights are on time.

**The test.** `tests/device/test_lost_longer_window.py`.
