# T80: `keep = "last"` gave a value that was not the last

## How it showed
An independent test of the clients found three ways in 0.6.0. The right file was submitted again after a wrong one, and was passed over under "took every row". A followed file was offered again after a wipe, and undid a mended value. And a reading that came home a flight late passed for the later one.

## The cause
The flight that brought a reading was taken for a sign of when it was submitted. The record of taken rows did not know which rows were rivals.

## The fix
Rival values are ordered only by consecutive numbers of one mote, or else by revision. All else is a conflict, and so is a later row with an older revision. The record of taken rows notes each row's logger and time. `submit` does not offer a row that another file has replaced, leaves it out of "took every row", and names `--again`.

## The option that lost
Offering a replaced row again by itself would mend the first case. But the next routine submission of a logger's growing file would then undo every mended spike, with no word.

## What it costs
A flight no longer orders two values across a restart, so some that 0.6.0 chose between are now conflicts. The export names the correction that settles them.

The record is still one for each user. A second user's file goes in whole, and is then the last. If the first user repeats a file that has no new row, `submit` says that it takes `--again`.

## The test
`tests/sites/test_edits.py`, from `test_keep_last_gives_the_last_value_that_was_taken_or_a_conflict` on.
