# A46: restarts alone made the archive name readings as `MISSING`

**Found by** an independent test of the store, which restarted one daemon some hundreds of times.

**How it showed.** With every reading home, `missing.csv` had a hole of tens of thousands.

**Cause.** Two numbers within 65,536 were taken for one boot's. That is rare for one pair of boots, but every two boots of a mote's life are a pair.

**Mend.** Across a multiple of 256, a hole is named only if a report shows one boot on both sides, or nothing tells of a restart. Four things do: the later number is one with which a boot begins, the stamps are out of order, other readings lie between them, or a report has a boot there.
A false hole now takes two boots that follow each other, are near, lose the first reading of the second, and are followed by a third before any visit. Holes are worked out on reading, so older archives are put right.

**Wrong guess.** A counter of boots on the mote. A wipe or a rollback would repeat its numbers, and it mends nothing that is already stored.

**Tests.** The last two of `tests/device/test_named_stretches.py`.

**Cost.** One true hole in 256 ends on such a number. Until a report spans it, it is named as a silence and not counted. The summaries of an older archive are made again by each command until its next flight.
