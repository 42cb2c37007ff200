# T54: one bad block stopped a logger's file for good

**Found by** an independent test of the core.

**How it showed.** A block with some pending rows went bad. The mote worked on, but every later `submit --csv` of that file ended in "ask again later", and offered nothing.

**Cause.** Since M35's mend the daemon rightly answers with an error while a reading may be in a block that it cannot read. The command let that end it, and `--follow` took it for `pending` for ever.

**Fix.** If a mote twice cannot tell a row's fate, and its flash is not failing as a whole, the row counts as lost and is offered again.

**Cost.** If the block comes back, those rows are on the mote twice. They count once.

**Tests.** `test_a_row_whose_fate_a_working_mote_cannot_tell_is_offered_again` in `tests/inputs/test_follow_histories.py`.
