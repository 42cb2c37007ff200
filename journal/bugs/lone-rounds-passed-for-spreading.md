# A boot took a source's lone rounds for having spread its readings

**Who found it.** An independent test of [the fix before it](each-boot-spread-all-pending-readings-again.md), with real daemons.

**How it showed.** Nothing sealed, and the flash had little room. A mote was cut off, took 10 readings, and was restarted. It then shared 13 rounds with the others and died, and 3 of the 10 came home.

**The cause.** With little room, a boot holds back the readings from before its last four rounds. The log does not say who was in those, and here it was the source alone.

**The fix.** With little room, a source puts nothing into a round in which it is alone, so that round leaves no trace in the log.

**The test.** `test_rounds_in_which_a_source_was_alone_…` in `tests/store/test_spreading.py`.

**What is left.** Lone rounds from before the room ran short still count. That is part of [M21](m21-holders-are-replaced.md).
