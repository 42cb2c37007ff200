# The first image, given as the flash, was deleted under the daemon

**Who found it.** An independent test of the operator's tools.

**How it showed.** `frostline mote FOLDER --flash FOLDER/first-flash.img` ran with no trouble, and accepted readings that were in no file after a restart.

**The cause.** The daemon installed the image onto itself, and then deleted it, as it does any first image.

**The fix.** It refuses that path, and that of `fates.txt`, which it also replaces, before it opens anything. The message says to leave `--flash` out.

**The test.** `tests/device/test_changed_flash.py::test_the_first_image_is_not_taken_for_the_flash`, which then takes that way.

**What it cost.** Nothing.
