# A paused emulator turned a mote's clock back

**Who found it.** An independent test of [M7's mend](m7-dating-a-reading.md).

**How it showed.** `frostline radios` was stopped for 20 s on a bench at `--speed 200`. Readings were then dated up to 69 minutes early, and out of order.

**The cause.** A daemon gave its co-processor up, and went on by the survey's clock. The emulator then resumed from where it had stopped. The reading in between was dated by the end of the daemon's vain wait.

**The fix.** After a pause in which a host may have given up, the emulator lets its time catch up before it hears anyone. A reading whose wait for a report fails is dated by the start of that wait.

**The test.** `tests/device/test_dating.py::test_an_emulator_that_was_paused_for_long_goes_on_from_the_surveys_clock`.

**What it cost.** Every mote of the bench sees such a pause as a gap in its clock.
