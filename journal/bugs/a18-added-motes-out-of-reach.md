# A18: a recovery overlooked added motes whose roster was out of reach

**Found by** an independent test of the mends of rosters and keys.

**How it showed.** A recovery had a `survey.toml` from before `provision --add`, and met no mote that had held a roster with the added motes. They went on sealing under the lost roster, and hours were `complete` without their readings.

**Cause.** Only the survey's file and the rosters knew of the added ids, and `--recover` refused to be told of them.

**Mend.** `--recover` takes any id that the survey could have. Every visit tells the mote how many ids there are (`IdsNotice`), and it keeps that on flash, so those who answered the roll call that took the added motes in know of them, whether or not its roster reached them. A recovery that learns of more ids stops, and is then refused until each is named in `--recover` or `--retire`. A mote whose id is new since a recovery is believed about its roster, though it is shut out.

If the operator leaves living motes out of the list, and every mote in reach that knew of them has been wiped, they are retired motes that do not stay silent. The first flight to hear one says `OLD ARCHIVE`.

**Test.** `test_a_recovery_does_not_overlook_added_motes_whose_roster_is_out_of_reach` and `test_a_mote_that_a_recovery_overlooked_is_believed_once`, in `tests/device/test_lost_records.py`.

**Cost.** One request and one small flash record at each mote, after each addition (format 3).
