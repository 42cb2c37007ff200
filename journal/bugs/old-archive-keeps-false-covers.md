# An archive that had proved old kept a false `complete_until_flight`

**Found by** an independent test of backups, on real daemons.

**How it showed.** A restored archive first met only motes that a lost roll call had written off, which could not show that it was old. Once another mote had, exports still said that an hour lacked nothing which sealed before that flight. It did. The verdict itself was right.

**Cause.** The proof stopped later covers, and voided no earlier one. The same held for a missed flight.

**Mend.** An archive that proves old, or is recovered, loses all its covers, since nothing dates the fork. After a missed flight the covers since then are left out while no flight can rely on the record, and are voided if the doubt ends badly.

**Test.** `test_a_flight_that_could_not_know_the_archive_to_be_old_keeps_no_cover`, in `tests/device/test_lost_records.py`.

**Cost.** Such an archive no longer says how long its earlier hours were known to be complete. Earlier exports still do.
