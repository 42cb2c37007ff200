# On a bench, a co-processor that returned ahead spoiled a correction

**Who found it.** A reading of the daemon. It was then repeated with real daemons at `--speed 200`.

**How it showed.** A mote's clock was in doubt. Its line was cut, the emulator's clock stepped 110 s ahead, a reading was taken, and the line was mended. The reading was 118 s early by the drone's time, and `corrected`.

**The cause.** A step of under four minutes passes for time, and does not end the run of stamps. A daemon sees one by its uptime, but not on a bench with `--speed`, where an emulator falls behind and catches up.

**The fix.** The first report of a session ends the run if it is over ten seconds ahead of the time that the daemon had reckoned. That reading is now `in doubt`. With no step it is `corrected`, as before.

**The test.** `test_a_coprocessor_that_returns_ahead_ends_the_run_of_stamps` in `tests/device/test_dating.py`.

**What it cost.** The readings of that run from before the cut stay `in doubt` too.
