# A later roll call took in motes that lacked the key

**Found by** an independent test of the mends of rosters and keys, on real daemons.

**How it showed.** Four of twelve motes missed a change of key. At the next roll call their visits broke off after the opening. They became members, and nothing sealed.

**Cause.** Only the roll call that put a key to use left out the motes that lacked it.

**Mend.** Every roll call does, once the key has ever been changed.

**Test.** `test_a_mote_whose_visit_ends_before_it_has_the_new_key_is_not_on_the_roster`, in `tests/device/test_lost_records.py`.

**Cost.** A member that has the key is written off too, if its visit ends before the drone has its index.
