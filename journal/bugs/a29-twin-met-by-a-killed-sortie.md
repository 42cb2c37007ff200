# A29: a roll call takes in a twin that only a killed sortie met

This page is of 0.3.0. [Dated verdicts](../dated-verdicts.md) has the mend that came later.

**Found by** a reading of `Flight._resume`. It was then shown on a desk, and not on real daemons.

**How it shows.** One mote of nine only relayed. The sortie that met it was killed, and was not flown again. The roll call kept all nine, and named no twin. With that sortie flown again it kept eight, and so did the next roll call.

**Cause.** Who answered a killed sortie is read from the archive's health reports. Who is a twin is saved only as a sortie ends.

**Why it is not mended.** The mark would have to be durable at each visit, and be taken back once the mote is wiped, which takes a new field in the archive. To leave out all that a killed sortie met would write living motes off. Both were judged by reading, and neither was built. A silent member can delay seals, but makes none unsafe.

**Test.** One case of `test_but_a_twin_is`, in `tests/device/test_sorties.py`, is expected to fail.
