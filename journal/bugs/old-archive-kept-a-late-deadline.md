# Flights of an archive that then proved old still put the next one off

**Found by** a reading of `Flight._keep`. It was then shown on a desk, and not on real daemons.

**How it showed.** A restore lost a roll call, whose members then sealed a reading. For over a window the backup met only the motes that had been written off. When it met a member and said `OLD ARCHIVE`, the next flight was still due at hour 11.1, where the last flight before the restore gave 4.5.

**Cause.** The record [keeps the last take-off that was sure](overdue-after-a-recovery.md) when it proves old, though that flight may have counted motes which a lost roster left out.

**Mend.** What it keeps is no later than its last setting of the clock of any mote in service. A lost flight from before all of those would have shown as a missed one. Nothing changes if the last sure flight met every mote.

**Test.** `test_flights_of_an_archive_that_then_proves_old_put_the_next_off_no_more`, in `tests/device/test_lost_records.py`.

**Cost.** If a mote in service has not been met for a window, as one that is dead and not retired, an `OLD ARCHIVE` is `OVERDUE` at once, and until a flight is sure of its window again ([A27](a27-overdue-for-a-window-after-a-recovery.md)).
