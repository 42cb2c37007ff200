# A recovery stopped all sealing, once the roster had reached version 16

**Found by** an independent test of the mends of rosters and keys, on real daemons.

**How it showed.** After `--recover` with a new archive, nothing sealed until the next flight, and nothing said so.

**Cause.** The recovery made version 16. Motes with a higher one had to drop it, which put them in doubt until a later visit.

**Mend.** Until its key is in use, a recovery raises its roster's version above any that it meets. So motes move to it as to any newer roster.

**Test.** `test_motes_seal_after_a_recovery_that_met_them_once_with_a_high_version`, in `tests/device/test_lost_records.py`.

**Cost.** One more roster in the record for each rise.
