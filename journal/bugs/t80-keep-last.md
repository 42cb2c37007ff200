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

## Several users
Each user had a record of their own, so a grown file's old rows were passed over with no word though another user had replaced them. Now `sensor submit --site` also gives the daemon a line for each row, of about 100 bytes, which it syncs to `rows.txt` in its folder. Every user's record learns from that list, even while it follows a file. A number that only rises orders the lines of both, so a list that lacks some rows undoes nothing. The user is told if the daemon cannot keep the list, or is of release 0.6.0.

The same lines go in the folder `logger-rows` beside the site file. That list alone failed for two users who each gave their own copy of the file, and the daemon's alone [failed after a restore](t121-a-restored-mote-forgot-rows.md). Both fail only if both things happen. The lists cost two requests and two syncs for each row.

A row that the mote still has is also named if the mote has forgotten its rival, since that may yet come home.

## The test
`tests/sites/test_edits.py`, from `test_keep_last_gives_the_last_value_that_was_taken_or_a_conflict` on, `tests/sites/test_several_users.py` and `tests/device/test_row_list.py`.
