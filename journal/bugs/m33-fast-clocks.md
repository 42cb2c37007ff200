# Fast clocks erased sealed shares of the window

**Who found it.** An independent test of the project's own list of suspects, on real daemons.

**How it showed.** With clocks 1.5 times too fast and 58 killed owners, 244 of 1,261 sealed readings were on no mote.

**The cause.** Once failed rounds had filled the flash, the oldest pages went on the mote's clock alone. The uptime guarded only pending readings.

**The fix.** That last resort is gone. A page goes only [on two witnesses](../what-may-free-room.md), and readings wait otherwise. A block's header now has the earnings, and not the bytes less those, so a count that a kill loses makes pages younger and never older.

**The test.** `tests/mote/test_evidence.py`, and `test_a_fast_clock_erases_no_page_…` there, which was expected to fail.

**A wrong guess.** [An earlier page](../expiry-and-a-fast-crystal.md) held that to wait would stop sealing for good off the drone's route. It does so only if readings are counted when a page is stored. Before they were counted in every round, 87.8% of later readings sealed after uploads to half of six bare motes, where the test asks for 99%.

**What it costs.** A bare board whose flash is full of failed rounds stores no page until a window's readings have been offered, or the drone has come twice.
