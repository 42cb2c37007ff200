# A restored archive gave the key to a retired mote that it met first

**Found by** an independent test of the operator's tools, on real daemons.

**How it showed.** A stolen mote missed a change of key, and a restore lost its retirement. It was switched on at the start of the route, and got the key in use before any other mote could tell of the missed flight.

**Cause.** A mote that lacks the key is just the one that cannot show a missed flight, and the key was held back only once one had shown.

**Mend.** Such a mote waits until the flight has met one that has the key, and the drone goes back to it at the end. If it is out of reach by then, `fly` says `NO KEY YET`, and the next visit gives it.

It still gets the key if the motes that were met before it know of no missed flight, or if a whole flight meets no mote that has the key. That is [A26](a26-key-for-a-mote-retired-unawares.md).

**Test.** `test_a_mote_that_a_missed_flight_retired_gets_no_key_by_being_met_first` and `test_a_mote_that_is_met_before_any_that_has_the_key_is_given_it_later`, in `tests/device/test_lost_records.py`.

**Cost.** In a survey whose key has been changed, a wiped or added mote at the very start of a route may be cut off for one more flight, and be written off by that flight's roll call. Going back takes up to one more `--wait`.

**Since 0.3.0.** A mote that missed a change of key now waits for the operator's `--give-key`. The second test's three cases are those of `test_a_mote_that_missed_a_change_of_key_gets_it_by_the_words_that_fly_prints`, in the same file.
