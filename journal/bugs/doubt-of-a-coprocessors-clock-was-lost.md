# A boot on the host's clock could leave a wrong time unmarked

**Who found it.** An independent test of the clocks, with real daemons.

**How it showed.** A host's clock went an hour ahead of its co-processor's, and the power was cycled. Readings were an hour out and `stamped`, if the flash took no writes at that boot and the daemon was restarted, or if no flight had met the mote.

**The cause.** The old lead was overwritten before the doubt was on flash. And only a clock that the drone had set was doubted.

**The fix.** The lead stays in its file until the doubt is saved. A mote that no flight has met is in doubt too, if the file says that the clocks differed.

**The test.** `test_a_boot_without_the_coprocessors_clock_misdates_nothing` in `tests/device/test_dating.py`.

**What it cost.** If it was the host's clock that has since been put right, such a mote's right times are in doubt until a visit.

An independent test of this fix found one more case, [M23](m23-doubt-lost-when-the-host-is-put-right.md).
