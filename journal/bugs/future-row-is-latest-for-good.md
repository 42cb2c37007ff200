# A row with a wrong year was the latest profile for good

**Found by** an independent test of the mends of T3 to T5.

**How it showed.** After one row dated ten years ahead, `watch` gave its −12 °C as the latest, with an age of −315,603,541 s.

**Cause.** T5's mend took the greatest of the sensor's times, even one long after the mote took the reading.

**Fix.** A profile dated over a day after its mote's stamp is the latest only if the mote has no other, and its age is then counted from the stamp. No age is negative. The trumpet curve shows the same profile.

**Test.** `test_a_profile_dated_after_its_mote_took_it_is_the_latest_only_if_all_are` in `tests/watch/test_archive.py`.

**Cost.** While a mote's clock is over a day slow, its latest profile is an older one, shown with its true age.
