# A45: a clock that gained ended a silence too early

**Found by** an independent test of the core, on daemons.

**How it showed.** A mote was wiped with pending readings, and its clock then took a step of 3.5 minutes. The last of the lost readings lay in no row of `missing.csv`. A crystal that gains 100 ppm for 1,000 hours did the same.

**Cause.** A silence ended at the visit's time less the mote's uptime, which counted drift and any step under four minutes.

**Mend.** A daemon tells no more uptime than its second clock has counted. That also covers a step which only puts a clock right, and which no visit can see.
The archive prolongs the silence by 100 ppm of the uptime, or by the lead that the visit found, up to one short step. Any further lead may have crept up, so that much more is `unchecked`. A gain of under half a minute is left to the minute that times are promised to.
Two reports are of one boot only if no such gain could have put a later boot before the first.

**The same mistake elsewhere.** A lone board that was wiped just after a flight, and whose clock then gained, seemed to have been up at that flight. It was `silent` for good, as a second board. The lead that the visit finds is now taken off its uptime, and what only the whole uptime shows is `unchecked`.

**Test.** `tests/device/test_gaining_clocks.py`.

**Cost.** The silence of a restart is 17 seconds longer for every two days until the next visit, once that comes to half a minute.
