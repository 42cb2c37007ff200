# Readings that wipes had destroyed were called saved

**Found by** an independent test of the clients.

**How it showed.** With all twelve motes wiped, `watch` said "No sign of trouble", and `report` had the reading "saved across the basin".

**Cause.** A sealed reading's fate counted only deaths. T5's mend had already put right the page's headline.

**Fix.** A sealed reading is in doubt if fewer than a quorum are alive and have lost no data since its seal.

**Test.** The case `UNSOUND` of `test_a_reading_gets_its_fate` in `tests/report/test_fates.py`.

**Cost.** Motes that were wiped one after another may all have refilled. The reading is then in doubt until a flight brings it.
