# Fates were `unknown` on a sound flash

**Who found it.** Independent tests of the store and of a user's season, on real daemons.

**How it showed.** After a kill among a round's seals, those readings were `unknown` for good. While writes failed, so were 46 pending ones. `sensor status` fell from 19,999 seals to 10,000.

**The cause.** A boot told its seals again at 256 entries in two minutes, and a segment could be erased before its turn. An expiry took effect in RAM before it was on flash. The status counts only the fates in RAM.

**The fix.** A boot passes over any number of pending readings to find 256 seals, and a segment's are told in the call that erases it. An expiry is written first. The status says when its counts are of the latest fates.

**The test.** `tests/mote/test_told_fates.py`, and `test_the_status_says_when_…` in `tests/device/test_fates.py`.

**An option that lost.** To count the lines of `fates.txt` would give totals, but a fate that is told again may be there twice.

**What is left.** A second kill, in the very call that erases seals beyond those 256, still loses their fates.
[A lone bare board with a fast clock](expiry-and-a-fast-crystal.md) and fifteen restarts on a disk that takes no writes keep their tests, which are expected to fail.
