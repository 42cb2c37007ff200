# A112: a flight with an old archive marked no wrong clock

**Who found it.** An independent test of the operator's tools.

**How it showed.** A dated flight with an old archive found a clock an hour fast, and its readings were `stamped`.

**The cause.** An error was recorded only before a setting, and an old archive sets no clock.

**The fix.** [A row for each visit](../visit-rows.md) is stored whether or not the visit tells the time, and a dated row with a wrong clock is a jump.

**What it costs.** Nothing more.

**The test.** `test_a_flight_with_an_old_archive_marks_a_wrong_clock_that_it_does_not_set` in `tests/device/test_lost_evidence.py`.
