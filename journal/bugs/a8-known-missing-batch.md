# A8: the drone knew of sealed batches that it lacked, and said `complete`

**Found by** the project's own list of known issues, and shown by an independent test on real daemons.

**How it showed.** Blocks reverted on three motes of a bare quorum. Two others held the batches and said that they had sealed. 96 of 120 sealed readings were missing from `complete` hours, while 32 batches waited in the archive for rank.

**Cause.** A sealed batch that was short of rank spoilt a verdict only if the quorum's horizon was hour 0. Otherwise it was taken to be from before the horizon, even if earlier flights had covered that time. The next flight also forgot it, unless it met a holder.

**Mend.** A batch that two current motes call sealed, and that does not decode, is recorded with the first flight that should have had it. That is this flight, unless it may have sealed after the take-off. From that flight on its hours are `undecodable`, until it is rebuilt.

At first only a landing recorded this. An independent test of the archive noticed that a killed flight recorded nothing, and that one with no date or an old archive dropped some. The next flight could then say `complete`. So the batch is now noted in the visit that shows it sealed, and a landing only adds to that.

**Tests.** `test_an_hour_is_not_complete_while_a_sealed_batch_of_it_is_known_to_be_missing` and `test_a_flight_that_covers_nothing_still_tells_the_next_what_is_missing`, in `tests/drone/test_incremental.py`.

**Cost.** The hours are those of the batch's name, which its root's clock gave. If that clock was fast, the remains of a batch from a real gap can make a later, whole hour `undecodable`, where promise 4 owes `complete`. A flight writes and deletes one more row for most batches, and commits once more in a visit that shows a new one sealed.

**Since 0.3.0.** Both tests are in `tests/drone/test_made_up_motes.py`.
