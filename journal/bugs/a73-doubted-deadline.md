# A73: a flight that a missed one had put in doubt still put the deadline off

**Found by** an independent test of the operator's tools, on daemons.

**How it showed.** A backup had missed a roll call, under which half of a split mesh went on sealing. A flight over the other half put the deadline off. The next learnt of the missed flight and withdrew those verdicts, but the deadline stayed. To keep it lost 88 sealed readings.

**Cause.** The doubt was applied where hours are judged, and the deadline read the covers without it.

**Mend.** `Record.chain` applies it for both. What the record itself says was fetched since then counts only if every mote was emptied. A flight in the air still builds on the covers as they were, since it gets its own only by settling the doubt.
By reading, a flight that was killed just after a roster had opened again left the time by which the old holders were emptied. That now falls with the covers too.

**Test.** `tests/drone/test_doubted_deadline.py`.

**Cost.** After a restore the next flight can be overdue at once, until one has met nearly all motes.
