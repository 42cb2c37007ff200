# Leads that were tried on motes, flights and the archive

An independent test tried these leads on release 0.6.0, and they did not repeat. Each ran on real daemons unless its line says otherwise.
Those that did repeat are [A110](bugs/a110-no-warning-after-a-missed-flight.md), [A111](bugs/a111-a-damaged-log-passes-the-check.md), [A112](bugs/a112-an-old-archive-marks-no-time.md), [A113](bugs/a113-verdicts-lost-after-a-recovery.md), [A114](bugs/a114-an-old-hole-undoes-a-verdict.md), [M80](bugs/m80-a-short-flight-freed-pages.md) and [M81](bugs/m81-a-first-image-again.md).

- **M67 may also follow wipes.** Six motes were wiped after their window grew, and one logger ran at 2.4 k. None of 6,565 accepted readings was both sealed and lost.
- **Times on co-processors are wrong and unmarked.** At speed 1, all 376 times were right or had true bounds, through steps of the system's clock, restarts and resets of the radios. At speed 120, 14 of 535 were wrong, and the three that were looked at were one or two minutes early. They were taken while a daemon was restarting, for which the emulator stops its time.
- **Readings that are taken during a visit are named `missing`.** Three motes took 30 readings a second between them during a flight, and none was named. That visit was short, and no slow one was tried.
- **Flights that tell no mote the time let a light load fill the flash.** Six flights over half of eight motes ended out of reach, at half of k and the longest window. Sealing went on for 79 hours. In one process it also did at a tenth of k. Only quorums of up to six were tried, and heads weigh more with a larger one.
- **After a longer window, visits are no longer recorded and a light load fills the flash.** The window grew from 2 hours to 15, at 35% of k. Sealing went on for 76 hours, and over half of the room stayed free.
- **A later sortie forgets the undecoded batches of a partly decoded page.** This was tried only in one process, after the fix of [A102](bugs/a102-held-pages-pass-the-deadline.md), which had already mended it. `tests/drone/test_obeying_the_deadline.py` has the case.

## What else held
- Seven motes on co-processors took 535 readings in 17 hours, through kills, a rollback, and a restart and a pause of the emulator. All sealed and came home, and no hour was falsely `complete`.
- A mote on a co-processor was restarted 56 times in an hour, under urgent readings. Its radio was on for 32 s of the 72 that are allowed.
- Two random histories of two teams' flights, backups, restores and merges lost no reading, and both orders of every merge gave the same export.

## What could not be run
Stripes take over 3,000 motes, and at 1,200 readings an hour a quorum of 316. No accepted survey of up to 25 motes that was tried has rounds that overlap. So neither was run on real daemons.
