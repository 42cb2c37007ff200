# A restored archive gave the key to a mote that a missed flight had retired

**Found by** a reading of the rules for a missed flight, and then shown on a desk.

**How it showed.** A mote missed a change of key, and was retired at the next flight. A restore lost that flight. The next one said `MISSED FLIGHT` and "Repeat any such --retire", but had by then given the mote the key in use.

**Cause.** The doubt held back only a key that was waiting.

**Mend.** Until the doubt ends, no mote gets a key that it lacks. The flight that ends it gives none either, so the operator is told first.

A mote that is met before any has told of the missed flight [may still get the key](key-for-a-retired-mote-met-first.md), since the drone cannot know better. `fly` then asks for the motes' names, which replaces that key. A key that was made to shut the mote out is not in the backup at all.

**Tests.** `test_a_mote_that_a_missed_flight_may_have_retired_waits_…` and `test_a_key_that_a_retired_mote_had_before_any_told_…`, in `tests/device/test_lost_records.py`.

**Cost.** In a survey whose key has been changed, a wiped or added mote stays cut off until the flight after the doubt ends, or a `--recover`.
