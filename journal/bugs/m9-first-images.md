# M9: boards that were set up again from copies made hours falsely `complete`

**Found by** an argument about first images, and then an independent test on real daemons.

**How it showed.** A reading sealed. Before any flight, every board was erased and given a copy of its first image. The first flight called that reading's hour `complete` without it.

**Cause.** That history looks just like a late deployment, and the vault chose the answer that suits the deployment.

**Mend.** The drone dates the first life that it meets of a mote as it dates any other: that flash vouches for nothing earlier. The date is on disk before the mote is told the time. A life that is met while the clock is in doubt is dated once the clock is trusted.

**Test.** `tests/device/test_first_images.py`. Most other tests take the first meeting to be at hour 0 (`tests/support/met_at_once.py`), so that they demand as much as before.

**Cost.** The hours up to a real survey's first flight are `unconfirmed` for good, and motes are `behind` for a window after it. So is a mote that a restored archive has not met. The gap is shown, but fails no later flight and raises no alert.
