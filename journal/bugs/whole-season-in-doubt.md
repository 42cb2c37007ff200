# One visit to a dying board put all its readings in doubt

**Who found it.** An independent test of the clocks, with real daemons.

**How it showed.** A board rebooted at 1970 with a flash that took no writes, and was visited. Every reading since hour 0 turned `in doubt`, for good.

**The cause.** The doubt about a setting in RAM began at the time that the clock showed, and took no account of when a reading had come home.

**The fix.** The record keeps the number of the flight that opened the doubt, and readings that earlier flights brought are spared.

**The test.** `test_such_a_setting_at_1970_leaves_what_earlier_flights_brought_as_it_was` in `tests/device/test_lost_setting.py`.

**What it cost.** An optional field in the record. Readings that the same flight brought are still in doubt, since the mote may have restarted during it.
