# A recovery that was killed before its clock was trusted excused later flights

**Found by** a reading of the rules for a missed flight, and then shown on a desk.

**How it showed.** A backup was made after such a `--recover`, and restored after a further flight. `fly` did not say `MISSED FLIGHT`.

**Cause.** It never landed, so it took the date of the next dated flight, as [one that landed](undated-recovery-excuses-later-flights.md) once did.

**Mend.** A flight that finds a recovery with no date lets it allow for no visit at all.

**Test.** `test_a_recovery_that_dies_undated_allows_for_no_later_flight`, in `tests/device/test_lost_records.py`.

**Cost.** Unless the next flight repeats `--recover`, it says `MISSED FLIGHT` of the lost archive's flights, and the motes must be named again.
