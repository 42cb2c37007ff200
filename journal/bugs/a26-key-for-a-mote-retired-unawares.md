# A26: a restored archive can give the key to a mote whose retirement it lost

This page is of 0.3.0. [Dated verdicts](../dated-verdicts.md) has the mend that came later.

**Found by** independent tests of the operator's tools and of the drone, on real daemons.

**How it showed.** [After the first mend](key-for-a-retired-mote-met-first.md), such a mote still got the key in use if the motes before it had not met the lost flight, if the flight met nobody with the key, or if the backup already owed it the key. Its cases with sorties [are mended](later-sortie-gives-the-key-to-a-retired-mote.md). Once it was retired again, `fly` said that it would "get no key".

**Cause.** Until a mote tells of the lost flight, the drone hears just what it would from an honest mote that had missed a change of key, which must get it. To wait longer only moves the case, since the lost flight may have met nobody whom this one meets.

**Why the rest stays.** Take two histories: in one a lost flight retired the mote and set no clock on this route, and in the other there was no such flight. The restored archive and every frame are the same in both, and in the second the mote is owed the key. So only the operator's word for each late mote could tell them apart. Without `NO KEY YET` and its debt, a mote at the start of a route would never get the key.

**Mend.** Only of what is said. The record notes each key before it is sent. A flight that retires or hears a mote which was sent the key in use says `RETIRED WITH THE KEY`.

**Test.** `test_a_retired_mote_that_was_given_the_key_is_named_until_it_is_changed`, in `tests/device/test_lost_records.py`. `test_nor_by_being_met_before_any_that_knows_of_that_flight` is expected to fail.

**Cost.** One more field in the record, and one more write of it for each mote and key. It does not know of keys that a lost flight or an earlier release sent.
