# A65: ids that `--first-id` skipped passed for dead motes

**Found by** an independent test of the daemons.

**How it showed.** `status` said that a sealing mesh could not seal, and listed 290 motes to replace. After a restore, flights confirmed nothing for want of motes that never existed.

**Cause.** A survey knows only its highest id.

**Mend.** `status` and the page leave out a later id of which nothing has come home. A restored archive must still wait for such ids, since another copy of the folder may have given them out, and a missed roll call may have taken them in. So `provision` now names them, and says to retire those that no mote has.

**Test.** `tests/device/test_skipped_ids.py`.

**Cost.** An added mote that never worked is not listed for replacement. `fly` still names it as silent.
