# A refused flight upgraded another survey's archive unchecked

**Found by** an independent test of the archive's checks.

**How it showed.** `fly` with a mistaken `--out` was refused, but had given checksums to that archive's readings, a flipped value among them. No later flight found it.

**Cause.** The upgrade came before the refusal, and the other survey's key could check nothing.

**Mend.** Another survey's archive is refused before anything is replaced.

**Test.** `test_the_flight_that_upgrades_an_archive_checks_its_readings`, in `tests/drone/test_damaged_archive.py`.

**Cost.** None.
