# A110: an archive that missed a flight got no warning

**Found by** an independent test of flights, backups and merges on real daemons.

**How it showed.** A flight fetched a cut-off mote's pending readings, and the mote then erased them for room. The next flight took off with the backup from before, and met every mote.
It exited with 0 and printed no `OLD ARCHIVE`. Nothing said to merge, though 552 readings were only in the other archive. A flight that missed one mote did print the warning.

**Cause.** `cli/flight_report.py` takes the archive to have missed a flight only while `Staleness.upholders` is set. A landing that has met every mote clears that before the report is made.
Those motes settle the doubt about the roster, but they do not bring the missed flight's readings back.

**Fix.** The flight remembers that its archive lacked a flight, and warns once even if it has then met every mote. That costs nothing.

**Test.** `test_an_archive_that_missed_a_flight_is_called_old` in `tests/drone/test_notices.py`.
