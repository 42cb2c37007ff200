# K3: a clock that jumped unseen put a silence in the wrong place

**Found by** the project's recorded histories, whose rule D29 was then eased. Drawn histories of wrong clocks later showed it before a wipe too.

**How it showed.** A mote's clock jumped three hours ahead. It logged on, was cut off, and died. Its silence began at its last stamp, which was after its death, so its lost readings lay outside every row of `missing.csv`.

**Cause.** Numbers prove that nothing lies between two readings, but only stamps say when that was. Only a visit checks those, and only for a boot that is still running.

**Options.**
- Check stamps against the names of pages. Those have another mote's clock, and a reading may wait for hours, so this is sometimes false.
- Begin the silence at the last visit. That is never false, but a routine flight would then call two thirds of the motes silent, where promise 4 lets numbers prove a series whole.
- Name that time apart. This was built.

**Mend.** Wherever no report vouches for a time and a silence lies in it, the rest of it is a row of the kind `unchecked`. It raises no warning, and costs no series its proof. D29 has its full strength again. At first it took those rows for naming any loss, which a review caught: they count only for a mote that has jumped or had a twin.

**Tests.** `test_readings_that_died_with_a_mote_that_had_jumped…` and `test_a_clock_that_was_ahead_until_a_wipe…` in `tests/device/test_wrong_clocks.py`. The drawn histories no longer excuse a mote that has jumped.

**Cost.** `missing.csv` has a row more for each mote off the route, and one or two for each restart.
With the other mends of accounts and clocks, on `benchmarks/long_survey.py --thin 20`, `health` took 1.16 s of processor for 0.99, and `fly` 3.70 for 3.45. That is one run of each, on a busy machine.
