# With its archive lost, the drone trusted a wrong clock

**Found by** an independent test of the operator's tools.

**How it showed.** In a survey 200 days old, a new archive trusted a clock that was 20 minutes fast, and set every mote by it without a word.

**Cause.** A mote agrees to a minute plus 100 ppm since it was last set, and only the archive knew when that was. A new one counted from hour 0.

**Mend.** Where a mote's vote turns on that allowance, the drone first asks it when it was last visited, and counts from the later of the two times.

**Test.** `test_a_new_archive_allows_a_clock_no_more_drift_than_since_it_was_set`, in `tests/device/test_lost_records.py`.

**Cost.** One more request to a mote whose clock is over a minute from the drone's.
