# M15: the `lead.txt` of a wiped flash aged readings at each restart

**Who found it.** A reading of `Gain` and `count_time_up`. It was then shown on a daemon within a test's process, and not on separate programs.

**How it showed.** A flash was wiped, and its `lead.txt` could be neither written nor removed. After ten restarts a pending reading was reported expired before its window had passed.

**The cause.** The old line says that the mote ran for longer than its new flash shows. A boot counts up to 12 minutes of that as time, and since the line stayed, every boot did.

**The fix.** A boot writes the line back, and believes it only if that succeeds.

**The test.** `test_the_lead_of_a_wiped_flash_expires_no_reading_early` in `tests/device/test_fates.py`. Its case `failed` fails without the fix.

**What it cost.** One write of 51 bytes at a boot. A file that cannot be written is now as one that is lost, so an expiry may be up to eight minutes later for each such restart.

**What is left.** If the file can be written again at a later restart, its old line counts once, for 12 minutes at most. The case `mended` shows that, and is expected to fail.
The line would have to name its flash, which is a new form of the file. That was not tried.

**Since 0.3.0.** It cannot happen. The daemon's notes of uptime, which took that file's place, can only put an expiry off: the mote's own time must show the reading to be old too.
