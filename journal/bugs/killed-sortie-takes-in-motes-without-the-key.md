# After a killed sortie, a roll call took in motes that lacked the key

**Found by** an independent test of the operator's tools, on real daemons.

**How it showed.** After a change of key, a sortie met only three added motes, which must then wait for the key. It was killed and flown again. The roll call took all three in, `fly` did not say `NO KEY YET`, and a reading of an old mote was still pending seven hours later.

**Cause.** The motes of a killed sortie were taken to have answered, and so to have the key. And a flight noted that a mote may lack it only at its first answer, so neither a second visit nor a wipe between two sorties changed that.

**Mend.** Every visit notes whether the mote has the key. A mote of a killed sortie is taken to have it only if the record shows that it was sent, and, once the key has been changed, if its flash is not new in this flight.

**Tests.** `test_but_one_that_it_left_without_the_key_is` and `test_so_is_one_that_is_wiped_between_two_sorties_which_meet_it`, in `tests/device/test_sorties.py`.

**Cost.** After a change of key, a new or wiped mote that only a killed sortie has met waits for the next roll call, even if it got the key.

**Since 0.3.0.** The second history is `test_one_that_is_wiped_between_two_sorties_which_meet_it_has_the_key_again`, in the same file.
