# O2: a backup of the stopped office lacked its readings

**Found by** an independent test of the gateway and the office, on real daemons.

**How it showed.** The office was stopped, and its two files were copied as the manual says. The copy had none of the acknowledged readings, and `archive check` called it whole.

**Cause.** The readings were only in SQLite's log, since the office never closed all its connections. Closing them would not have helped after a kill.

**Fix.** The office acknowledges an upload only once a checkpoint has finished (`OfficeWriter.settle`). Readers keep no transaction open, so they cannot hold that up. [The decision](../office-file.md) has the other designs.

**Cost.** An upload takes two more syncs. While another program keeps a transaction open in the file, uploads wait, and after two minutes they get the status 507.

**Tests.** `tests/office/test_file.py`: `test_a_copy_of_the_two_files_has_all_that_a_real_office_has_acknowledged`, and the seeded `test_every_acknowledged_reading_with_a_sound_copy_is_exported`.
