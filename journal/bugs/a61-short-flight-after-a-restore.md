# A61: a short flight after a restore withdrew verdicts

**Found by** independent tests of the core and of the daemons.

**How it showed.** A restored archive had a dead mote yet to meet. A flight over all the others confirmed its hours, and the next short or killed flight took them back. A missed flight with a slow clock cost the verdicts from the time that it showed.

**Cause.** A flight over nearly all motes shows that no roster of the missed flight can have sealed so far. That was read off the last flight alone. And the missed flight was dated by its own clock.

**Mend.** The record keeps until when that was shown (`harmless_s`). Where the mote lags, a missed visit is dated after the record's own last visit to it.

**What cannot be mended.** Ids that `--first-id` skipped still count as motes until they are retired. That option is for a folder which does not know whether another copy has given them out. If one has, those motes can be on the missed roster and seal among themselves, and the motes that the drone meets would say just the same. So the hours are `unconfirmed`, and `provision` and `fly` say which ids to retire.

**Test.** `tests/device/test_forgotten_visits.py`.

**Cost.** One more number in the record.
