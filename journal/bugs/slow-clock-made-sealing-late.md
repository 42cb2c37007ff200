# A slow clock made `watch` say that sealing was late

**Found by** an independent test of the mends to `watch` and `export`.

**How it showed.** With a clock five hours slow, a reading of two minutes "had waited over 3 hours". A fast clock hid a real wait.

**Cause.** The mote's stamp was taken from the drone's time.

**Fix.** It is taken from the mote's own time at the visit, unless the reading's time has been corrected.

**Tests.** `test_a_wait_for_a_seal_is_by_the_motes_own_clock`.

**Cost.** None. A reading that is still pending at the flight after the one that set the clock is judged by its old stamp.
