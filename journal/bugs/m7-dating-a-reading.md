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
That breaks the rule of [the recorded history](../../checks/README.md#a-recorded-history) that a daemon accepts unless it was paused for long, so it was not kept.
The kernel was asked too: with `SO_TIMESTAMP` a Unix datagram comes with its time, and the bytes of a stream come with none. To mark such a reading `in doubt` would need the same looks, and leave its time as wrong.

## Short pauses on a bench
A pause need not be looked for: the process gets SIGCONT when it ends. So a request that does not say when it was made is now refused after any stop that may have made it 50 survey seconds late, at no cost to a daemon that was never stopped.
For other holds, such as a slow disk, the limit is 50 survey seconds or one real second, whichever is longer, and the daemon looks five times in that. A request that says when it was made is dated by that and not refused, so `Sensor` no longer asks again.

That left a daemon that is busy for under a second, at a speed over 50, with a sensor that gives no `uptime_s`: 50 ms at `--speed 3600` put a reading three minutes late.

## One limit for every hold
Nothing can date that request, so the only answer that is never false is to refuse it. That was not kept at first because it refused the readings of ordinary sensors. But those now give `uptime_s`, and are never held to the limit. So the floor of one real second and the handler of SIGCONT are gone, and the limit is 50 survey seconds whatever held the daemon.

- Waking from `select` was weighed as the time of arrival, since it needs no looks. It fails for a process that waits for a core, or is frozen with no signal.
- A datagram's time from the kernel would need another kind of socket, which every sensor's program would have to change for.

One lone daemon was sent 200 requests with no `uptime_s`, once at each speed, on a machine with more work than cores:

| speed | refused | latest date, in survey seconds | of a core when idle, looks included |
| --: | --: | --: | --: |
| 120 | 0 | 0 | 0.4% |
| 900 | 0 | 4 | 2.1% |
| 3,600 | 6 | 8 | 4.6% |

## A clock with no battery
Such a board starts again from 1970, or from a time that it saved, and the drone's correction was of the clock before. Its readings were stamped wrongly, with no mark.
A daemon that boots with its clock over ten real seconds behind its last state, or before hour 0 under a correction, now puts it in doubt, and the next visit corrects the readings (`tests/device/test_fates.py`).
A clock that resumes from the very time of a clean shutdown looks like a short outage, and stays behind by the outage until the next visit.

## 1,512 frames in an hour
A loaded run of daemons counted that many, by the times at which its relay read them. One daemon at `--speed 900` was asked for frames without end, and a reader was held up for up to 0.8 s at a time.

| the daemon | frames | most in an hour, by the kernel's times | by the reader's |
| --- | --: | --: | --: |
| runs on | 34,318 | 1,480 | 1,669 |
| is stopped 126 times for up to 0.5 s, and killed after about one in ten | 41,310 | 1,480 | 1,480 |

So a reader's lag is enough to explain it. The recorded history now takes the kernel's times, and counts over the whole hour, where it had allowed 3% for its lag.
