# A late first flight lost readings, and `watch` saw no trouble

**Found by** an independent test of the mends to `watch` and `export`.

**How it showed.** With a window of 44 hours and a first flight at hour 83, 402 of 2,039 sealed readings were gone. The page said "No sign of trouble", and the alert for gaps was silent.

**Cause.** Every hour before the first flight was excused, however old it was and whatever its verdict.

**Fix.** The archive notes where that flight's window began. `watch` and `fly` excuse only the `unconfirmed` hours from there on (`Archive.unwatched_hours`).

**Tests.** `test_hours_before_a_late_first_flights_window_are_trouble` and `test_so_is_an_undecodable_hour_before_the_first_flight`.

**Cost.** The record of rosters has one more field. After a late first flight the alert stays on, as after any gap, even if the flash still held everything.

An independent test of this mend found the alert on for good in any survey that was deployed over a window after `survey new`. So the earlier hours are trouble only if some reading is as old as the first flight's window
(`test_unless_the_survey_had_taken_no_reading_by_then`).

One trial reading from before that window still kept the alert on, until [T10](t10-a-trial-reading-kept-the-alert-on.md) was mended.

**Since 0.3.0.** In `tests/device/test_first_images.py` these are `test_a_late_first_flight_says_that_readings_may_have_been_erased`, `test_an_undecodable_hour_before_the_first_flight_is_a_gap` and `test_a_late_first_flight_is_no_trouble_if_the_survey_had_taken_no_reading`.
