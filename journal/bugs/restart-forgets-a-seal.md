# After a restart of all motes the last round's readings were exported as pending

**Who found it.** An independent test of the operator's tools, with real daemons.

**How it showed.** All daemons were stopped a quarter of an hour after a seal. If the source did not come back, its reading stayed `pending` in the archive.

**The cause.** A holder wrote the round's outcome without a sync, so too few could witness the seal.

**The fix.** A mote syncs once it has written an outcome that sealed. That covers a kill and a power cut too.

**The test.** `test_a_blackout_just_after_a_seal_leaves_its_witnesses` in `tests/device/test_restarts.py`.

**What it cost.** One more sync a round on each mote.
