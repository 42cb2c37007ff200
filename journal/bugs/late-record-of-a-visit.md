# A mote that was `current` turned `behind` with no new fault

**Found by** [the recorded landslides](../recorded-landslides.md). The first guess blamed late seals, which had nothing to do with it.

**Cause.** The drone dates a visit by its opening. The mote records the visit when it is told the time, which on a real link is a second or two later. The drone looked in the mote's log for a record no later than its own date, and found none.
So a boot that the last flight had cleared was judged again, by a flight that might have too few sound motes to clear it. The same comparison decides whether a log was read far enough back, so real flights also read whole logs that they did not need. Time stands still during a visit on a test's desk, so no test saw either.

**Mend.** The record may be up to 20 seconds later than the opening. A boot, a round's vote and a second visit do not fit in that time.

**The rest** was [A106](a106-a-cleared-boot-is-judged-again.md).

**Test.** `tests/drone/test_cleared_boots.py`.
