# M39: readings were misdated with no mark

**Who found it.** Independent tests of the store, and of the recorded suspects (K4).

**How it showed.** A request that was sent 100 seconds after its `uptime_s` was dated at its delivery. And after a power cut, a clock that resumes from its shutdown dated every reading early by the outage.

**The cause.** Both took the lack of evidence for evidence. An `uptime_s` that was old, ahead, or a whole number was treated as absent. A clock was doubted only if it had gone back.

**The fix.** A request that gives an uptime is dated by it, or is refused and counted. To date it however old it is was weighed, and dropped: an uptime from before a reboot cannot be told from a recent one.

The daemon notes at its start, and at each visit, which boot of the system it runs in and how the clock stands to the uptime (`device/outage.py`). At its next start it doubts the clock if that lead has changed within one boot. After a reboot, or with no note, it doubts the clock unless a real-time clock agrees with it. The existing marks and corrections do the rest.

**Wrong guesses.**

- The first plan was to let the drone alone correct any run that it finds out. That leaves unmarked the readings of a mote that is never visited again, and of every boot but the last.
- The first mend doubted a reboot that showed under an hour off. An independent test of it broke that three ways: a daemon that was stopped long before its system, a full disk, and an upgrade. The hour was a guess, and the real-time clock is evidence.
- The same test showed that a correction moved right times by the drift that came after them. So a step of over a minute that drift can explain now corrects nothing, and those readings stay marked.

**What cannot be told apart.** With no real-time clock, a prompt reboot and a long power cut. Both are marked, which is never false. And a crystal that is out by over 100 ppm passes for an outage, so a marked run is then corrected by its drift.

**Why the fast or slow crystal has no mend.** Take a board with no real-time clock that is set at hour 0, reboots at hour 1, takes a reading, and is found 10 minutes slow at hour 9. Either the power was off for 10 minutes, and the reading is 10 minutes early; or it was off for no time and the crystal then lost 2%, and the reading is right. The flash, the uptime and the visit are the same in both, and promise 4 lets no other mote's clock decide. Three ways out were weighed:

- Never correct after such a reboot. Nothing is then moved wrongly, but every real power cut leaves readings hours out, which is the common case and the bug itself.
- Refuse to correct a clock that is ahead. That mends a fast crystal and not a slow one.
- Trust the rate that earlier visits measured. There is none before the second visit, and a crystal may go bad after it.

So the correction stays. Its error is never more than the source's own drift between two settings, the row says `corrected`, and `stamped_at` keeps the other time.

**The tests.** `tests/device/test_outages.py`, with drawn histories of five kinds of outage, and `test_a_step_that_may_be_later_drift_moves_no_reading` in `tests/device/test_lost_setting.py`. The real-time clock is a file in those; no board has been tried.

**What it cost.** One unsynced line at each start and visit. On a board with no real-time clock, readings between two reboots with no visit between them stay `time_in_doubt`, even if a network set the clock.
