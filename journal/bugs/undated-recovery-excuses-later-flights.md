# A recovery with its clock in doubt excused flights that were missed after it

**Found by** a reading of the rules for a missed flight, and then shown on a desk.

**How it showed.** A backup was made after such a `--recover`, and restored after a further flight. `fly` did not say `MISSED FLIGHT`.

**Cause.** The recovery took the date of the archive's next dated flight, and allows for all visits before its date.

**Mend.** As it lands it takes the earlier of the drone's clock and the motes' median. One that is killed before its clock is trusted [allows for none](killed-recovery-excuses-later-flights.md).

**Test.** `test_an_undated_recovery_allows_only_for_the_flights_before_it`, in `tests/device/test_lost_records.py`.

**Cost.** If that clock was slow, the next flight may say `MISSED FLIGHT` of one that the recovery had allowed for, and the motes must be named again.
