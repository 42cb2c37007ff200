# A set-back was counted once for each try to sync it

**Who found it.** An independent test of the daemon's mends.

**How it showed.** A clock was set back 11 minutes while the flash failed to sync. After a restart, a reading expired two hours late.

**The cause.** Each of ten tries appended the record again. All landed once the flash worked, and a boot counts every one.

**The fix.** The record is appended once, and only the sync is tried again.

**The test.** `tests/mote/test_source.py::test_a_set_back_counts_once_however_often_its_sync_fails`.

**What it cost.** Nothing.

**Since 0.3.0.** A set-back is no longer a record. `test_a_set_back_whose_sync_fails_puts_no_expiry_off` in `tests/mote/test_ages.py` tells this history.
