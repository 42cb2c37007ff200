# A118: a sortie before the last did not warn of an old archive

**Found by** an independent test of flights, backups and merges, in random histories, and then shown on real daemons.

**How it showed.** Sortie 1 of 2 flew with the backup from before the last flight, and four motes told it of the visit that it lacked. It exited with 0 and gave no warning. The same route as a whole flight printed `OLD ARCHIVE`.

**Cause.** `_paused_facts` in `cli/flying_by_radio.py` leaves out the facts about a missed flight, so the warning waits for the last sortie.

**Fix.** A sortie and a whole flight take those facts from one function, `archive_facts`.

**Test.** `test_a_first_sortie_warns_that_its_archive_missed_a_flight` in `tests/known/test_archives_that_missed_something.py`.
