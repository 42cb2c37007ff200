# Old damage made a blank bad block stop a mote

**Who found it.** An independent test of [the mend for a bad block](one-bad-block.md).

**How it showed.** A mote with one damaged record, which an earlier boot had dealt with, refused every reading after a start at which a blank block could not be read.

**The cause.** Any damage was taken as a sign that the bad block might be of the log.

**The fix.** `FlashLog.may_include` asks whether that block lies within the log, or an end of the log is lost.

**The test.** `tests/device/test_bad_blocks.py::test_old_damage_does_not_make_a_blank_bad_block_a_part_of_the_log`.

**What it cost.** Nothing.
