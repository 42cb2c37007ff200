# Fates were `unknown` on a sound flash

**Who found it.** Independent tests of the store and of a user's season, on real daemons.

**How it showed.** After a kill among a round's seals, those readings were `unknown` for good. While writes failed, so were 46 pending ones. `sensor status` fell from 19,999 seals to 10,000.

**The cause.** A boot told its seals again at 256 entries in two minutes, and a segment could be erased before its turn. An expiry took effect in RAM before it was on flash. The status counts only the fates in RAM.

**The fix.** A boot passes over any number of pending readings to find 256 seals, and a segment's are told in the call that erases it. An expiry is written first. The status says when its counts are of the latest fates.

**The test.** `tests/mote/test_told_fates.py`, and `test_the_status_says_when_…` in `tests/device/test_fates.py`.

**An option that lost.** To count the lines of `fates.txt` would give totals, but a fate that is told again may be there twice.

**A second kill,** in the very call that erased seals beyond those 256, still lost their fates. A mote now tells 256 more at every call, and a daemon saves them all before it takes any call.
The tests are `test_a_second_kill_as_it_erases_untold_seals_loses_no_fate` and `test_a_start_saves_every_seal_…`.

**What cannot be mended.** On a disk that takes no writes, fates have 15 runs on the flash. Each boot needs one, and so does each hole while a backlog seals out of order, which a test now shows too.
Each run holds a number that was drawn at random, so any fixed room is passed in the end, and more of it would only move the limit. I weighed letting one run span its holes, or all of a stretch of time.
But it would then say `sealed` of a pending reading that damage or a rollback has taken, and its sensor would not offer that again. `unknown` is the answer that is never false: the row is offered again, and counts once.

**What is left.**
[A lone bare board with a fast clock](../expiry-and-a-fast-crystal.md) and fifteen restarts on a disk that takes no writes keep their tests, which are expected to fail.
