# W9: a fate was forgotten after 10,000 more

**Who found it.** A comparison of the documents with promise 3, which holds for as long as the flash lasts.

**How it showed.** A reading that had sealed was `unknown` once 10,000 to 20,000 later ones had settled.

**The cause.** `fates.txt` was cut back to the newest, since all of it was held in RAM.

**The fix.** The file is never cut. RAM has the newest, and the daemon searches the file for any other reading that is not pending.

**The test.** `test_no_fate_is_forgotten_for_those_that_came_after_it` in `tests/device/test_fates.py`.

**What it cost.** The file grows by about 35 bytes a reading, and such a search reads all of it.
