# Flights that a reinstatement had voided still put the next one off

**Found by** a reading of the drone's code. It was then shown on a desk and on real daemons.

**How it showed.** 0.2.0 had closed a roster on the word of `--retire`. After the upgrade those motes sealed a reading by hour 2, and at hour 7 they were reinstated, which voided every flight. With a window of 3 hours the next flight was still due at hour 9.5, "for nothing sealed to be lost".

**Cause.** The record [keeps the last take-off that was sure](overdue-after-a-recovery.md) when it proves old. It did so whenever all covers were voided, for whatever reason, and no later voiding took that back.

**Mend.** It is kept only for an old archive or a recovery. It is forgotten when a roster opens again, or a missed flight voids covers, from a time before it. A test of this mend found that a `--recover` in the same flight took it anew. The record now notes why its covers are to be voided.

**Test.** `test_flights_that_a_reinstatement_voids_put_the_next_off_no_more`, in `tests/device/test_lost_records.py`.

**Cost.** `fly` may then say `OVERDUE` until a flight is sure of its window again.
