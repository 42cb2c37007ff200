# M4: a dismissed board ran again if its disk was full

**Who found it.** An independent test of the recorded suspects (K13).

**How it showed.** The drone dismissed a copy of a mote, emptied it, and let it exit. Its service started it again, a reading sealed on its vote, and a quorum called that hour `complete` without the reading.

**The cause.** The dismissal was kept only in the settings' files. A failed write was logged, never tried again, and the exit went ahead.

**The fix.** In `device/binding.py`, whatever the disk has refused is written again every ten seconds. That covers all that is known of the radio, and not only a dismissal. Meanwhile a register on the flash holds the radio that the drone named, and a boot acts on it as on the drone's word. The daemon does not leave until the disk has it.

**Wrong guesses.** To keep the dismissal on the flash alone would lose it in a wipe. To tell the drone nothing until it is durable would make the drone take the board for one that has moved.

**What is left.** If disk and flash both refuse it and the daemon then restarts, the board is again one that no drone has met. The flight has named it under `CHECK MOTES`, and the next dismisses it again. And a copy that logged with no radio on a full disk, and then restarts with another radio, exits aloud with those readings still on its flash.

**The test.** `tests/device/test_dismissal_on_a_full_disk.py`, with drawn failures of each write and drawn restarts.

**What it cost.** Nine bytes of registers, only while the disk fails.
