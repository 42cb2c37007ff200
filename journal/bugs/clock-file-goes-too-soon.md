# `clock.txt` was deleted while the flash held an older setting

**Who found it.** A second independent test of the daemon's mends.

**How it showed.** Two flights set a clock and set it back, while every sync failed. After a restart, readings were five hours wrong.

**The cause.** The last state known to be durable had the same correction, and was taken for what a boot would find. But the write between had landed, though its sync failed.

**The fix.** After a failed write the file follows every change, and goes only once the flash has saved the correction anew.

**The test.** `tests/device/test_clock_setting.py::test_a_setting_that_is_taken_back_stays_in_the_file_until_the_flash_has_it`.

**What it cost.** None.
