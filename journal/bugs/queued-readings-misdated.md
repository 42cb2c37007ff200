# Readings that waited in a queue, or through a boot, were dated late

**Who found it.** An independent test of [M7's mend](m7-dating-a-reading.md).

**How it showed.** Twelve readings were offered at once to a daemon with a slow disk, and five were dated 64 to 96 s late. One that waited out a pause during the boot was 70 s late.

**The cause.** The daemon measured its own last stall, and not the request's wait. It began to measure only after the boot.

**The fix.** Each socket has the time at which it was last found idle, from before the daemon listens. A connection starts with the listener's. A reading is refused if that time is over 50 s old.

**The tests.** `test_readings_that_wait_behind_slow_ones_are_refused_once_they_are_too_old` and `test_a_reading_that_waited_out_a_long_boot_is_refused` in `tests/device/test_dating.py`.

**What it cost.** Those refusals, and one more `select` for each connection.
