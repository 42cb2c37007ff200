# The account of spare room ran dry beside a free flash

**Who found it.** Independent tests of a user's season and of a long life, on real daemons.

**How it showed.** With daily loggers, 40% of the readings neither sealed nor spread from day 5. An upload of two days before stopped all sealing at the next deaths. A refill stranded its mote's next backlog.

**The cause.** Spare room was a running sum. A burst earned four hours at most, quiet hours earned nothing, pages from before the window still counted, and erased copies gave nothing back.

**The fix.** Spare room is now [worked out from the pages on flash and their ages](../what-may-free-room.md). The cap is gone, and so is its part in guarding pages. Copies count only during a refill, and then as its peer's word, which ages like any page.

**The test.** `tests/mote/test_evidence.py` has loggers at 1, 6, 12 and 24 hours for three windows, an old upload and a refill that runs out of room.

**What it costs.** No window, and no flash. A burst that is larger than all the spare room still goes at k an hour. A bare board gets a backlog's room back only by the count of readings, and by [flights over any mote](../what-may-free-room.md#the-drones-time-at-second-hand).
