# M7: a reading was dated by a time that had passed

**Who found it.** An independent test of the radios.

**How it showed.** With no clock touched, sealed readings were exported 45 minutes early after a daemon had been paused, and 75 minutes early on a bench whose emulator was down.
On a bench some weeks old, a new emulator moved the motes' clocks by minutes, some of them backwards.

**The cause.** The daemon took the tick of the report in hand for the present, however long that report had waited. With the co-processor down it counted real seconds, not the survey's,
from the moment at which it had read the last report, and by a clock that stands still in a suspend. The emulator ignored the time in a Hello, and drew crystals that had drifted since hour 0.

**The fix.**

- `CoprocessorPort.fresh_s` answers the report in hand, and takes the tick of the next. That tick cannot be older than the request. Readings and `status` use it.
- A tick is taken only as a lower bound. While the co-processor is down, the time runs on from the best such bound, at the survey's speed and by `CLOCK_BOOTTIME`.
- The emulator sets each clock by its first Hello.
- The same mistake had a mirror, on every radio: a request that waited out a pause was dated by the pause's end. A Unix stream socket does not say when its bytes were written.
  So the daemon refuses a reading whose socket it last found idle over 50 real seconds ago. `Sensor` knows how long it has waited, and asks again if that is under 20 s.
- `Sensor` says when it made its request, by the system's uptime, and the reading is dated by that. An emulator's time may have stood still for some of the wait, so what it lags is taken off the wait.

**The tests.** `tests/device/test_dating.py`.

**What it cost.** One more turn on the line for each reading and each `status`. Those refusals.
If a line is cut while the emulator lags the survey's clock, that mote's clock runs ahead of the emulator's, and steps back when the line is mended.

**What stays open.** On a bench with `--speed`, a request that does not say when it was made is dated by the end of a shorter pause. Nothing records when it was written, so the daemon could only refuse it.
That was tried, with the limit in survey seconds. At `--speed 900` six idle daemons refused none of 600 readings, but each must look at its socket 90 times a second, and any pause or sync of 55 ms refuses one.
That breaks the rule of [the recorded history](../checks/README.md#a-recorded-history) that a daemon accepts unless it was paused for long, so it was not kept.
The kernel was asked too: with `SO_TIMESTAMP` a Unix datagram comes with its time, and the bytes of a stream come with none. To mark such a reading `in doubt` would need the same looks, and leave its time as wrong.
