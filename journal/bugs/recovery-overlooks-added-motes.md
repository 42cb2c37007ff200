# A recovery overlooked the motes that a restored file lacked

**Found by** an independent test of the mends of rosters and keys, on real daemons.

**How it showed.** The survey's folder was restored from before `provision --add`, and a recovery did not reach the added motes. They went on sealing under the lost roster, and hours were `complete` without their readings.

**Cause.** The roster that stands for all the lost ones had only the ids of the survey's file, so it closed once those had been met.

**Mend.** A mote tells the drone how many ids its rosters have shown. A recovery counts them all, `--recover` may name them, and `--newest-archive` is refused. A recovery that learns of more ids on its way stops, and must be given again.

If no mote that the drone meets has held a roster with the added motes, nothing can tell it of them. Only the survey's newest file does. That case was [mended later](a18-added-motes-out-of-reach.md).

**Test.** `test_a_recovery_does_not_overlook_motes_that_the_surveys_file_lacks`, in `tests/device/test_lost_records.py`.

**Cost.** Up to 3 bytes in `KeyReport` (format 3), and perhaps a second flight.
