# A damaged `clock.txt` was believed

**Who found it.** A second independent test of the daemon's mends.

**How it showed.** One flipped bit misdated readings by 2.8 hours, with no word.

**The cause.** The file was a bare number.

**The fix.** It has the number and its checksum, twice, and a boot takes the first that is sound. With neither, it warns and goes by the flash, which is M10.

**The test.** `tests/device/test_clock_setting.py::test_no_flipped_bit_changes_the_setting`.

**What it cost.** None. No release wrote the bare number.
