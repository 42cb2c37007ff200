# A85: damage to the health reports hid silent motes

**Found by** an independent test of the operator's tools.

**How it showed.** One bad page took all the health reports of a young survey. The export then had no `missing.csv`, so later readings lay outside every named time.

**Cause.** An archive with no reports was taken for a finished run's, whose motes give none.

**Fix.** One that is known to be damaged gives every mote an account too.

**Cost.** A finished run's damaged archive calls its motes silent.

**Tests.** `tests/exports/test_lost_reports.py`.
