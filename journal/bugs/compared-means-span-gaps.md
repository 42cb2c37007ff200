# Compared means included time that the boreholes did not share

**Found by** an independent test of the clients.

**How it showed.** Two boreholes were equal whenever both had a profile, and one lacked a winter. `watch` gave means of −2.81 and +3.26 °C.

**Cause.** Each series was cut only at its ends. Gaps inside, a failed sensor and a change of interval were all ignored.

**Fix.** At each depth all means are of the same instants: those of the sparsest borehole at which every curve is drawn (`watch/means.py`).

**Test.** `test_compared_means_are_of_the_same_instants` in `tests/watch/test_archive.py`.

**Cost.** Where loggers do not measure together, the denser ones' values are interpolated.
