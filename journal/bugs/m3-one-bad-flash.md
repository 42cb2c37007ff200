# M3: one bad flash stopped the whole survey

**Who found it.** Independent tests that made the reads or writes of one daemon's flash fail.

**How it showed.** While one flash could not be read, no reading of any mote sealed. While one could not be written, every other flash filled within 29 hours. On a co-processor, a failed read ended the daemon.

**The cause.** An `OSError` was swallowed where a timer or a frame had been dispatched, and the work was left half done. A mote that failed to read a reading never reported, yet answered its parent's probes.
One that failed to write a seal sent those readings in every round. The link layer read the roster where nothing caught the error.

**The fix.** After any failure the store puts the flash to the test: it writes a state and reads it back. While that fails the mote only relays. It reports as no member, so the root reckons without it.
It sends no readings, starts no round, and asks for no copies and no roster. It tries again every two minutes. Every other place in `mote/` that can meet the error was then gone through:

| work | when the flash fails in it |
| --- | --- |
| choosing or packing a reading | that reading is left out, and stays pending |
| reading codewords back for a vote | the vote is cast without them |
| a seal | the reading is never sent again, and the seal is written once the flash works |
| an outcome, or a proof of continuity | it is tried ten times, and the rest of the decision is taken all the same |
| a key, a visit, the clock's setting, a loss | it holds in RAM, and is written once the flash works |
| a set-back of the clock | pending readings become younger all the same |
| asking who is on the roster | the mote may be |

**The tests.** `tests/mote/test_failing_flash.py`.

**What it cost.** A mote with a failing flash no longer sends the readings that it has pending; the drone still takes them. Each failure costs one more state on flash, and a second once the flash works.
The frames that such a mote relays are still counted only in RAM (M13).
