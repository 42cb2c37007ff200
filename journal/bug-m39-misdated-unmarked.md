# M39: readings were misdated with no mark

**Who found it.** Independent tests of the store, and of the recorded suspects (K4).

**How it showed.** A request that was sent 100 seconds after its `uptime_s` was dated at its delivery. And after a power cut, a clock that resumes from its shutdown dated every reading early by the outage.

**The cause.** Both took the lack of evidence for evidence. An `uptime_s` that was old, ahead, or a whole number was treated as absent. A clock was doubted only if it had gone back.

**The fix.** A request that gives an uptime is dated by it, or is refused and counted. To date it however old it is was weighed, and dropped: an uptime from before a reboot cannot be told from a recent one.

The daemon notes every ten minutes, and at each visit, which boot of the system it runs in and how the clock stands to the uptime (`device/outage.py`). At its start it doubts the clock if that lead has changed within one boot, or if a new boot began under an hour after the last note. The existing marks and corrections do the rest.

**A wrong guess.** The first plan was to let the drone alone correct any run that it finds out. That leaves unmarked the readings of a mote that is never visited again, and of every boot but the last.

**What cannot be told apart.** A prompt reboot with a sound clock, and a long power cut with a resumed one. Both are marked, which is never false.

**The tests.** `tests/device/test_outages.py`, with drawn histories of five kinds of outage.

**What it cost.** One unsynced line every ten minutes. After two prompt reboots between visits, the readings between them stay `time_in_doubt`, though a clock with a battery dated them rightly.
