# A25: a mote stays `behind` past its deadline

**Found by** a comparison of the documents with the promises, and an independent check of the mote. Both cases were then played on a desk.

**How it showed.** A window after the first visit that set its clock, a mote was still `behind`. No reading was lost, and no answer was wrong.

**Cause.**

1. A mote that a roster left out must hold all that sealed under it. If it misses a round, only the closing of that roster excuses it, and the drone sees that when it meets the members again.
2. A running mote that finds a damaged codeword notes the loss of that round. Its next boot finds the same damage, takes it for new, and dates it by the boot.

Seed 165 of `frostline torture --aimed --wear` seems to be the first case too. Mote 4 rejoins at hour 41.9, no round can seal for 13 hours, and so it casts no vote. Its horizon is hour 53.3, the first roll call after seven members of the old roster are back.

A desk shows that too. With the basin split so that nothing seals, an added mote is `behind` a window after its roll call, and without the split it is `current`. It has missed nothing, but hears just what it would if the far side were sealing under the old roster, and so does the drone until it sees that roster close.

**What was tried.** For the first, to date the closing by the roll call. But a roll call may tell only one mote, and the rest may seal under the old roster until the next flight: `test_a_retired_mote_that_answers_keeps_its_roster_open` has such a seal. No mote's clock may date its adoption, so no earlier date is safe.

For the second, to let a visit note the damage as known. But a visit reads only codewords, and the same damage may have taken a state or a roster, which only a boot finds missing. That boot would then be in no doubt, so this was not built.

**Tests.** `tests/known/test_standing.py`, which are expected to fail.

**Cost.** None.

**Mended later, by the verdict of runs.** The drone no longer needs a date for the closing. Where a quorum of members covers a stretch, it knows every page that sealed there, and an added mote that has them all counts.
A page that it missed stops mattering at the next visit that dates it. One trap: no seal allows for the batches that a mote off the roster lacks, so such a share is stored as no vote.
The second case went with the store that remembered losses. The tests now pass, in `tests/store/test_standing.py`.
