# S6: added motes stayed in doubt while an old roster is open

**Found by** `frostline torture --aimed --upkeep --clocks --seeds 22`, which passed at c4ef9a75 and failed after the mend of M1.

**How it showed.** A roll call took in 45 added motes, and fell before it told anybody. Then 65 of the 110 older motes went down. Three more flights met all 90 that were left, and made them the roster.
Yet for eleven hours every round ended with `roster_in_doubt`. No reading was lost, and no answer was wrong.

**Cause.** A blank mote was in doubt until the drone admitted it, and the drone admits only a mote that is on every roster that can still seal. The old roster cannot close while most of it is silent.

**Mend.** The doubt is only whether the mote has the newest roster. So each `TimeSync` names the newest version, and a mote that holds it ends its doubt, admitted or not.
That is safe, since the doubt only keeps a mote from helping a closed roster to seal, and one with the newest on its flash joins no round of an older. It still is no witness, and is `behind`, until it is admitted.
A record that is old, or may have missed a flight, names no version. Nor is one named to a retired mote, or to one whose roster the record never made.

**Test.** `test_added_motes_help_to_seal_once_flights_have_met_them` and `test_the_drone_ends_the_doubt_of_a_mote_that_it_cannot_admit_…`, in `tests/mote/test_lost_roster.py`.

**Cost.** Up to three more bytes in a `TimeSync`.
