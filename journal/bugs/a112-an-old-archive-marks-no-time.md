# A112: a flight with an old archive found a clock wrong, and marked no reading

**Found by** an independent test of flights, backups and merges on real daemons. It is mended.

**How it showed.** A mote's clock was an hour fast. The drone had a right clock, and a backup from before the last roll call. It archived the mote's five readings as `stamped`, an hour out, and a merge of the newest archive changed nothing.
The mote died before the next flight, so they stayed so. With the newest archive, the same visit corrected and marked all five.

**Cause.** `VisitClient.synchronise` recorded a clock's error only if it was about to set that clock, and an old archive sets none.
`Flight._date_once_trusted` made up for that only for the motes that were met before the flight got its date.

**Mend.** The archive now stores what each visit saw of the clock, whether or not it sets that clock.

**Test.** `test_a_visit_that_finds_a_wrong_clock_marks_its_readings` in `tests/device/test_wrong_clocks_and_old_archives.py`.
