# T10: a trial reading kept the alert for gaps on

**Found by** an independent test of the mend of [a late first flight](late-first-flight-was-no-trouble.md).

**How it showed.** One reading from over a window before the first flight made `watch` say "Hours may be missing" for good, though it had come home.

**Cause.** The age of the oldest reading stood in for whether a mote might have erased one. A mote's horizon cannot tell, since a boot moves it too.

**Fix.** A mote marks in its `FreshnessReport` that it has never evicted a round or found damage. If every mote that the drone has met by its first quorum says so, the hours before that flight's window are excused like those in it. No verdict changes.

**Tests.** `test_or_only_a_trial_reading_that_came_home` and `test_or_no_mote_had_erased_anything`. `test_hours_before_a_late_first_flights_window_are_trouble` now really loses a reading.

**Cost.** The mark is a bit of a byte that was there, and the record of rosters has one more field. An archive whose first flight is past keeps its alert.

**Since 0.3.0.** The last of these is `test_a_late_first_flight_says_that_readings_may_have_been_erased`, in `tests/device/test_first_images.py`.
