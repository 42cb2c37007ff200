# T55: a failure left a half-made survey

**Who found it.** An independent test of the operator's tools, as a lead.

**How it showed.** A full disk, or `survey new … | head -1`, left `survey.toml` without the layout or the site's file. The command then refused to run again. The site's file was also never synced, and no record can be read without it.

**The cause.** The survey's file was written first, and the others after it and after the printing.

**The fix.** `create_survey` writes and syncs the others first, under its lock, and the survey's file gets its name last. A try that fails removes them, and a file that a kill left is accepted if it is the same.

**The test.** The first two of `tests/device/test_half_made_survey.py`. One fails every open, rename, sync and printed line in turn.

**What it cost.** Three more syncs.
