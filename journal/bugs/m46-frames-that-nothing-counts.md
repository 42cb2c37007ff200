# M46: a reboot forgets frames that the flash could not count

**Who found it.** An independent comparison of the manual with the promises. Promise 6 holds however often a mote reboots, and the manual excepted 20 frames an hour.

**How it shows.** A mote has spent 1,480 frames, and its flash then takes no writes. It reboots every five minutes while a drone's call is played to it. It sends 1,540 within the hour.

**The cause.** Such a mote is silent, but for 20 frames that let a drone open a visit. Each boot has them anew. Those that go to the real drone do not count, so it takes a recording, or a drone that never hears the mote.

**Why the mote stays as it is.** With no writes, the hundredth boot is just like the first. And a mote cannot tell a recording from the drone until it has sent a challenge. So either no boot answers at once, or all do.
The only exact rule lets a boot earn its frames by the time that it has been up, at one in three minutes. That was tried. Such a mote is then unheard by a drone that comes in its first minutes, which `test_a_mote_whose_budget_is_spent_outlasts_the_drones_approach` forbids.
A roll call would write it off. If it kept restarting, no flight could ever fetch its pending readings, which no round carries either. That is a loss, where this is only energy, so the rule was not kept.

**How it ended.** Promise 6 now exempts a mote's first 20 answers to calls after a boot on such a flash.

**The test.** `tests/mote/test_uncounted_answers.py` checks that each boot sends at most those 20, and nothing else.
