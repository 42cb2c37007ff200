# `up` cut a live mesh's log at a zeroed sector

**Found by** an independent test of the operator's tools.

**How it showed.** With 512 zeros in the middle, `up` exited 0 with "readings: none yet". The log went from 5,309 bytes to 333, and `ledger.csv` was written anew from it.

**Cause.** All from the first zero on was taken for what a power cut leaves. A finished run's lines were counted past the zeros.

**Fix.** A live mesh syncs each event, so a power cut can tear only the last. Zeros in an earlier line are refused, and the message gives the command that cuts the log, for an owner with no backup. Trying that showed that a `LiveMesh` or `watch` went on from its old offset in a log that had been cut or restored. They now read it anew.

**Tests.** `test_a_log_with_a_zeroed_sector_is_cut_only_by_its_owner` and `test_a_log_that_is_restored_is_read_anew`.

**Cost.** The events after the hole are not salvaged, since they build on those in it. After a kill, zeros that reach into the last line still pass for a torn write.
