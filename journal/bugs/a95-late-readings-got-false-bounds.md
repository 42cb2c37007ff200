# A95: readings that came late got false bounds

**Who found it.** An independent test of the mote's store.

**How it showed.** A full source had erased readings that a wrong clock stamped. A later flight decoded them, and their `earliest` was hours after their true time.

**The cause.** The archive took a visit to have brought every reading of a period with no restart. That stopped being true when sources began to erase.

**The fix.** [A row for each visit](../visit-rows.md) has the boot's numbers, and a reading's number gives its period. That holds for any number of readings, where the old test ended at 65,536. Without rows, an earlier period stays possible unless the numbers at its end rule it out.

**What it costs.** See that page.

**The test.** `test_a_reading_that_comes_late_has_the_period_of_its_number` in `tests/device/test_lost_evidence.py`, and the drawn histories of `test_drawn_evidence.py`.
