# M19: a full flash gives up the pending readings of other motes (partly open)

**Who found it.** An independent test of the store, with real daemons.

**How it showed.** After a landslide at hour 72 a source took 60 readings and died. A day later 21 came home, while the survivors held sealed rounds that were four days old. That was at k = 28 on eight motes. At k = 20, 34 of 44 came home.

**The cause.** While nothing sealed the tally stood still, so old rounds stayed protected until a visit. Above four fifths of the flash, compaction dropped every unsealed codeword.

**The first fix** keeps the window's unsealed rounds until the flash is 95% full, not counting the mote's own sealed or expired readings, which go first. At k = 20 all 38 then came home, but at k = 28 only 15 of 61.

**The second fix.** A round that cannot seal now counts readings too. Its `previous` is the last round that could seal, so each such round counts the whole stall again. A mote whose last vote was in `previous` takes that
as evidence for [rule 2](../../docs/design.md#making-room), and adds nothing to its tally. It is the very count that the next sealing round would bring, so no clock is trusted further. Old rounds thus lose their protection as fast as unsealed ones come.
A round that has just left the window also goes before an unsealed one, if the flash is 95% full. No frame or record has changed: the count was in the vote and the decision already, as 0.

On daemons, the case of k = 28 now brought home 68 of 68. Each row below is one run on a desk, with 0.9 k offered, a landslide at hour 72, and a source that dies twelve hours later.

| k | the flight comes after | meanwhile | its readings that came home, before | now |
| --: | --: | --- | --: | --: |
| 28 | 24 h | | 29 of 62 | 62 |
| 28 | 44 h | | 0 of 62 | 62 |
| 28 | 40 h | a link is down for two hours in three | 0 of 36 | 36 |
| 24 | 44 h | all survivors restart | 0 of 55 | 55 |
| 28 | 30 h | one survivor restarts | 0 of 62 | 62 |
| 28 | 30 h | all survivors restart | 0 of 62 | **52** |

**Why the rest is open.** A flash can still fill with what the tally does not count. A boot forgets the count until the next round, and [spreads some pending readings again](each-boot-spread-all-pending-readings-again.md).
So it is in the last row, whose flash has only ten hours to spare. With one of three survivors restarted every hour, 45 of 45 came home at k = 20, and 53 of 55 at k = 24.
The count leaves out sources that have died, and those that missed `previous`. A mote that missed it can use none, and no count exceeds 65,535.

Such a mote must erase a protected round or an unsealed one. Only its clock says that the first is old, and a fast clock would then cost sealed readings. Among the unsealed ones it cannot choose:
one codeword of a batch does not show whose readings are in it, nor whether they are in another. To refuse new codewords instead would lose the readings of a source that dies later.

**The tests.** In `tests/mote/test_aged_store.py`, `test_a_full_flash_keeps_a_dead_motes_readings_through_two_days_without_a_seal` and the three after it.
The fuller case of `test_unsealed_rounds_stay_beside_old_ones_that_no_visit_has_dated` is expected to fail.

**What it cost.** While nothing seals, compaction on a full flash copies more, and so wears it faster, and a vote and a decision have up to two more bytes. A mote that gives up a round within twelve hours of the window's end may be `behind` at the next flight.
With partitions of 10 to 30 hours at k = 20 to 28, and two flights a day, no more were `behind` than before in five runs.

**Since 0.3.0.** Pages go in the order in which they were stored, sealed or not. The first test stays, and `test_a_full_flash_gives_up_rounds_that_are_past_before_unsealed_ones` takes the place of the one that failed.
