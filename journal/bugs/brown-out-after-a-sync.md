# A brown-out just after a sync ended a run on processes

**Who found it.** The black-box suite, in the seasons `loop` and `heavy-churn-processes`.

**How it showed.** `frostline run` exited 1, with `PowerCut` in a traceback. Only the testbed has brown-outs, so no real mote was affected.

**The cause.** Since [an earlier fix](lock-step-spared-unsynced-writes.md), `FileFlash.sync` synced its chip twice. The second counted as an operation too, and a power cut there was not caught.

**The fix.** Writing out is no operation of the mote's, and does not count.

**The test.** `tests/testbed/test_flash_file.py`.
