# Sorties with one right clock were taken to have two

**Found by** an independent test of the operator's tools, on real daemons.

**How it showed.** The first sortie overruled some new boards. The last met all motes, and all agreed with it, but the flight was undated and called no roll.

**Cause.** That one sortie had overruled its motes and another was upheld counted as proof, even against the motes that the first had set.

**Mend.** It counts only if those motes do not decide the matter.

**Test.** `test_sorties_with_one_clock_make_one_flight_though_the_first_overruled_its_motes`, in `tests/device/test_sorties.py`.

**Cost.** None.
