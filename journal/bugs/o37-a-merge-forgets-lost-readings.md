# O37: a merge forgets that an office's file has lost readings

## How it showed
It was found by an independent test of the fixes to the office and its gateways, on real daemons.

A backup with one zeroed page was restored by `archive merge`. The merge said once that 33 readings might be lacking. From then on `archive check` called the file whole, and exports lacked those readings with no warning. `merge --out` does the same to a damaged file.

## The cause
`_merge` in `office/backups.py` copies only the sound rows. It drops the rows that keep the places of lost readings.

## The fix
The merge copies the lost rows too. One that names its reading is made good by whatever brings that reading. One that does not is named after its file and its number there, so a second merge adds no second row, and a sound copy of that file fills it. A flight cannot end that kind ([O38](o38-a-cut-file-stays-damaged.md)).

## The test
`tests/office/test_after_faults.py` merges damaged and sound copies in several orders.
