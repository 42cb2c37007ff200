# A host's old clock error was added to a clock that was right again

**Who found it.** An independent test of the clocks, with real daemons.

**How it showed.** A host's clock was an hour out for some seconds. After a power cycle, with every clock right, readings were exported an hour out as `stamped`.

**The cause.** [An earlier mend](boot-without-the-coprocessor.md) added the co-processor's last lead to the system's clock at such a boot. But the lead does not say which of the two was wrong.

**The fix.** The lead is never added. If it was over ten seconds, a clock that the drone has set is put in doubt, and the next visit corrects the run.

**The test.** `test_a_boot_without_the_coprocessors_clock_misdates_nothing` in `tests/device/test_dating.py`.

**What it cost.** Where the two clocks differ, readings after such a boot are `in doubt` until a visit. They stay so if a restart, or the return of a co-processor with its old time, comes first.
