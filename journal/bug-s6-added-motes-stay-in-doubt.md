# S6: added motes stay in doubt while an old roster is open

**Found by** `frostline torture --aimed --upkeep --clocks --seeds 22`, which passes at c4ef9a75 and fails since the mend of M1.

**How it showed.** A roll call took in 45 added motes, and fell before it told anybody. Then 65 of the 110 older motes went down. Three more flights met all 90 that were left, and made them the roster.
Yet for eleven hours every round ended with `roster_in_doubt`. No reading was lost, and no answer was wrong.

**Cause.** A blank mote is in doubt until the drone admits it, and the drone admits only a mote that is on every roster that can still seal. The old roster cannot close while most of it is silent.

**Mend.** None has been tried. The doubt is only whether the mote has the newest roster, so the drone could end it without admitting the mote. That takes one more field in `TimeSync`, and a check against the cases of M1.

**Test.** `tests/known/test_sealing.py::test_added_motes_help_to_seal_once_flights_have_met_them`, which is expected to fail, and passes at c4ef9a75.
