# `clock.txt` ended a doubt of the clock that came later

**Who found it.** A reading of `ClockSetting`. It was then repeated with real daemons.

**How it showed.** The drone set a clock while the flash failed. The co-processor was reset, which put the clock in doubt, and the daemon restarted. `sensor status` then had no doubt, and the mote marked no reading.
In that run the drone still exported the reading as `in doubt`, since it knew that the flash had not taken the setting, but did not correct it.

**The cause.** The file had only the correction, and a boot took it as proof that there was no doubt.

**The fix.** The file follows the whole setting, with a `?` for a doubt, and is written when the co-processor's port raises one that the flash does not take. A doubt that the flash has of the same correction stands too.
The reading is now `corrected`, to a second.

**The tests.** `test_the_file_ends_no_doubt_that_came_later` in `tests/device/test_clock_setting.py`, and `test_the_doubt_of_a_hello_that_waited_outlasts_a_flash_that_takes_no_writes` in `tests/device/test_dating.py`.

**What it cost.** Nothing. Files of earlier versions are read as before.
