# A clock at 1970 made a series into one profile, dated hour 0

**Found by** an independent test of the clients.

**How it showed.** Five hourly profiles with no time of their own gave one row, at the survey's start. Two were counted as clashes and two vanished uncounted.

**Cause.** A stamp cannot be before hour 0, so it is clamped. The exports took that for a time, and equal values for a repeat.

**Fix.** A stamp at either end of its range dates no profile. Such profiles are in no series of `export`, `load` or `watch`, and each says how many there are. They stay in `readings.csv`, with their stamp. `sensor status` lists such a clock as a trouble.

**Test.** `test_profiles_from_a_clock_outside_the_survey_get_no_date_and_are_counted` in `tests/exports/test_export.py`. `test_a_profile_from_a_clock_before_hour_0_is_on_no_curve` in `tests/watch/test_archive.py`. `test_a_clock_before_the_surveys_start_is_a_trouble` in `tests/device/test_dating.py`.

**Cost.** A profile with no time of its own that was truly taken in a survey's first 20 s is left out and counted too. Nothing records when the others were taken.
