# M88: after an undone step of the clock, a restart suspends every hold

**Found by** an independent test of the fix of [M86](m86-a-step-of-the-clock-ended-every-hold.md), on real daemons.

**How it showed.** A source's clock stepped forward and back, and its 2,100 readings stayed held. Then its daemon restarted, with no reboot. None was held any more, and it refused 433 of 450 new readings.

**Cause.** At a boot, `ReceiptDates` doubted every receipt if the clock is in doubt. That flag lasts from any step until the next visit, so it does not show that this outage lost time.

**Fix.** The mote saves which receipts are in doubt, in the same record as the doubt of its clock. A boot doubts the others only if it may have lost time itself, or if it follows a long outage and the clock was set back between two receipts. A first version doubted them after any long outage of a clock that had stepped, and the original case still failed.

**Cost.** A source with held readings saves its state at each jump of a clock that has stepped.

**Test.** `tests/device/test_holds_after_a_restart.py`.
