# A clock that was set while the flash failed was unset by the next start

**Who found it.** An independent test of the daemon's mends.

**How it showed.** The drone set a clock that was five hours ahead, while the mote's flash took no writes. After a restart, the next reading was exported five hours wrong.

**The cause.** The correction was in RAM alone until the flash worked again, and a daemon that started anew before then forgot it.

**The fix.** `device/clock_setting.py` keeps such a correction in `clock.txt`, before the drone is answered. A boot takes it from there, and the file goes once the flash has it.

**The test.** `tests/device/test_bad_blocks.py::test_a_clock_that_is_set_while_the_flash_takes_nothing_stays_set`.

**What it cost.** One more file in a mote's folder, for as long as the flash fails. If neither can be written there is nowhere to keep the setting: the daemon logs that, and a restart undoes it as a rollback would.
