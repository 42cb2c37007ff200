# A clock that was in doubt dated a missed flight

**Found by** an independent test of the drone, on real daemons.

**How it showed.** After a restore, one flight's clock showed a time before the motes were first met, and it said `CLOCK IN DOUBT`. Every earlier hour turned `unconfirmed` for good.

**Cause.** A missed flight is dated no later than the take-off that learns of it, and that was taken from any clock. Every flash then seemed newer than the missed flight.

**Mend.** Only a trusted clock bounds it, in that flight or the next that has one.

The same test found two slips of wording, which are mended too. An undated recovery awaited "-1" motes. And a refused `--new-key-for` did not name the way on that costs no verdict.

**Test.** `test_a_slow_clock_that_is_in_doubt_does_not_date_a_missed_flight`, `test_an_undated_recovery_awaits_…` and `test_named_motes_get_a_key_at_no_cost_…`, in `tests/device/test_lost_records.py`.

**Cost.** None.
