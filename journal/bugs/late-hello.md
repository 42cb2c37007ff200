# A late Hello set a co-processor's clock behind

**Who found it.** A reading of the code.

**How it showed.** A stand-in for firmware read its first Hello an hour late. The mote's readings were an hour early and unmarked, and so was the drone's time. The emulator believes no such lag, so no bench showed it.

**The cause.** A co-processor that was reset takes the Hello's tick, which is as old as any pause on the way, and the host took the first report's tick for the time.

**The fix.** The host notices a first tick that may be its Hello's and is over 20 s behind. The drone says Hello again, which sets its clock anew. A mote's clock is set only once, so the daemon puts it in doubt, and the next visit corrects the readings.

**The tests.** `test_a_hello_that_waited_out_a_pause_puts_the_motes_clock_in_doubt` and `test_a_hello_that_waited_does_not_put_the_drones_behind`, in `tests/device/test_dating.py`.

**What it cost.** A pause just after the Hello was read looks the same, and marks right times until the next visit.
