# A flight kept a take-off that its last sortie showed to be wrong

**Found by** an independent test of the operator's tools.

**How it showed.** The first sortie had a confirmed clock that was five hours fast, and the last had the right one. The flight kept its date, and called hours `complete` that lacked a reading which had sealed between the two.

**Cause.** Each sortie's clock was checked against the motes, and never against the other sorties'.

**Mend.** Two clocks show if most of the motes that an earlier sortie set disagree with this one, or if an earlier sortie overruled its motes and most of the others agree with this one. The flight then lands undated, and calls no roll.

**Test.** `test_a_flight_whose_sorties_had_different_clocks_covers_nothing`, in `tests/device/test_sorties.py`.

**Cost.** A flight also covers nothing if the motes of one sortie had wrong clocks and those of a later one had right ones. The next flight makes that good.
