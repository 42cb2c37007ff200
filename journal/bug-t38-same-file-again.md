# T38: giving a file again took the square of its rows

**Found by** an independent test under stress.

**How it showed.** Asking after 10,000 pending rows kept a daemon busy for ten minutes.

**Cause.** For each it read its pending readings from the first on.

**Fix.** The command asks in the order in which it offered, and the mote goes on from its last hit. The asking stops at `--timeout`, or after 30 s if that is later.

**Cost.** One number in the mote's RAM.

**Tests.** Time is not tested in CI. The test that found it, which compares 400 rows with 4,000, was run again and passed.

**What is left.** An independent test found that two commands at once defeat the one position. `tests/known/test_files.py` counts the looks.
