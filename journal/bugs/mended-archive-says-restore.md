# A mended archive still advised restoring a backup

**Found by** an independent test of the archive's checks.

**How it showed.** After the flight that had fetched every reading again, `fly` and `export` still said to restore a backup or fly at once.

**Cause.** The line had one wording for before and after that flight.

**Mend.** Once a flight has landed it says so, and that only a gap may still lack readings.

**Test.** `test_a_flipped_bit_costs_one_reading_and_its_hour_until_the_next_flight`, in `tests/drone/test_damaged_archive.py`.

**Cost.** None.
