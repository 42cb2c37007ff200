# A reading that sealed twice hid another

**Seen** in a recorded history of real daemons whose owners were killed and paused (seed 7420): two of 1,015 accepted readings turned `unknown`, and were never spread or sealed. A visit to their source brought both home, but it could have erased them first.

**Cause.** Turns may now overlap, so a reading can seal in two pages. The store took each seal off its segment's count of pending readings. At zero it skipped that segment for good, though a later reading was still pending there. The old round never had a reading in two rounds at once.

**Mend.** A reading that has sealed does not seal again. That alone would leave the cause, which is that a count in RAM decides what may be erased: a block that goes back gives the same history. So the last one is taken off only once the flash shows that none is left.

**Tests:** the last two of `tests/mote/test_source.py`.
