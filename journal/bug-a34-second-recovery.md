# A34: a second recovery failed half of the time

**Found by** [the recorded histories](recorded-histories-of-the-release.md). It is mended in part.

**How it showed.** `fly --recover` with no archive ended by advising `--recover`.

**Cause.** A recovery that knows of no earlier one makes a key of the same count, and the random bits decide which is newer.

**Mend.** Until it has sent its key to any mote, a recovery makes a new one above any that it meets.

**Still open.** If the first mote lacks the earlier key, as after a wipe, the key is sent before the higher one shows. Changing it then would leave motes behind that the roll call counts as having it. A second flight recovers.
The time in place of some random bits would order the keys, but two copies of a record could then make the same one more easily.

**Tests.** `tests/device/test_recovering_twice.py`, and `tests/known/test_recovering_past_a_wiped_mote.py`.
