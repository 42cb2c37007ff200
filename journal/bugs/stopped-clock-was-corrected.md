# A clock that stopped before a visit was "corrected" by the whole stop

**Who found it.** A reading of the code.

**How it showed.** A mote whose clock was in doubt took a reading, and its clock then stood still for an hour. It still told the drone of that run, so the hour would have been added to the reading's time.

**The cause.** A run ended only at a gap that the mote could see. A stop is none, and nor is a step forward of under four minutes.

**The fix.** The daemon holds the clock against the uptime at each reading and each request of the drone (`Pace` in `device/clock.py`). A slip of over ten seconds ends the run, whose readings stay `in doubt`.

**The test.** `test_a_visit_corrects_no_reading_across_a_slip_of_the_clock` in `tests/device/test_fates.py`.

**What it cost.** Those readings are not corrected. With a co-processor, a pause of the daemon in a visit can look like a slip.

**What cannot be mended.** Where the uptime stops too, or there is none, a stop after the reading leaves the same trace as a clock that was further behind before it.
