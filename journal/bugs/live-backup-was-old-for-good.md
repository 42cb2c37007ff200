# A live mesh whose log lacked a roll call was `OLD ARCHIVE` for good

**Found by** an independent test of the operator's tools.

**How it showed.** A running mesh was copied in the order of names, with a roll call between the log and the flash. No hour of the copy was ever `complete`, and the `--recover` that `fly` advised was refused.

**Cause.** The record of rosters is in the log, and only a flight by radio could recover one.

**Fix.** `--recover` works on a live mesh too.

**Tests.** `test_a_backup_whose_log_lacks_a_roll_call_can_be_recovered`, which also resumes the mesh under the new key and gets a `complete` hour.
