# A112: a flight with an old archive found a clock wrong, and marked no reading

**Found by** an independent test of flights, backups and merges on real daemons. It is open.

**How it showed.** A mote's clock was an hour fast. The drone had a right clock, and a backup from before the last roll call. It archived the mote's five readings as `stamped`, an hour out, and a merge of the newest archive changed nothing.
The mote died before the next flight, so they stayed so. With the newest archive, the same visit corrected and marked all five.

**Cause.** `VisitClient.synchronise` records a clock's error only if it is about to set that clock, and an old archive sets none.
`Flight._date_once_trusted` makes up for that only for the motes that were met before the flight got its date.

**Test.** `test_a_visit_that_finds_a_wrong_clock_marks_its_readings` in `tests/known/test_archives_that_missed_something.py`.
