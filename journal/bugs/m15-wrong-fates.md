# M15: a reading's fate was told wrongly

**Who found it.** An independent test of this journal's suspicions, with real daemons.

| how it showed | the cause | the fix |
| --- | --- | --- |
| Under a system clock 1.7 times too fast, a reading expired after 7 hours of 12 | The mote has one clock, and small steps of it pass for time | The daemon holds that clock against the uptime. Pending readings become younger by what it gains, durably |
| After a rollback a reading sealed, and stayed `expired` | `fates.txt` kept a reading's first fate | A seal outranks an expiry, and a reading that the flash has as pending is `pending` |
| A fate was `unknown` after a restart, if the disk had been full since the seal | The mote forgot the reading after a window, and at a boot did so before it had told its host | It forgets none while the file is not up to date, and none at a boot |
| A reading that was refused for a failed sync sealed after the next boot | Its record had landed | A record after it says that it was refused. A flash that is known to fail is offered no reading |

**The tests.** `tests/device/test_fates.py`.

**What it cost.** A record for each two minutes that a clock gains while readings are pending. A reading that is offered after a failure of the flash first has it tested.

**What cannot be mended.**

- If the board's crystal itself is fast, the uptime agrees with the clock. A lone mote then sees exactly what one with a right clock sees after a whole window, and that one must report the expiry.
  To wait for the drone's word would make every expiry late, which promise 3 forbids too. The README lists it, and `tests/known/test_motes.py` shows it.
- A mote that stops while its flash still fails may have kept a reading and not its refusal. No write can settle that, so the refusal says it, with the id.
- A flash that has no slack drops finalised readings as the log comes round. If the disk is full for that long too, a restart makes those fates `unknown`.
