# `watch` believed times that were not known

**Found by** an independent test of the clients.

**How it showed.** One profile from a clock that was 30 days ahead stayed the latest, aged 0 s. One undated flight cut a battery's life from 372 hours to 70.

**Cause.** A stamp was held only against its sensor's time. An undated flight's reports are filed just after the flight before, and that was taken for their time.

**Fix.** A profile that is dated after the drone last heard any mote is the latest only if there is no other. An undated flight's reports have no time in `health` or `health.csv`, and are no part of a battery's line.

**Tests.** `test_a_profile_from_a_clock_that_was_ahead_is_not_the_latest` and `test_an_undated_flights_reports_have_no_time_and_shorten_no_battery`.

**Cost.** `at` and `time` in `health.csv` may be empty, and `heard_at` in `health --json` null.
