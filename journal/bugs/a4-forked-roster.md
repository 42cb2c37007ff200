# A4: a backup gave one version of the roster two meanings

**Found by** independent tests of the drone and of the operator's tools.

**How it showed.** A restored backup called the roll, and made a second version 1. No flight noticed the mote that held the first. It voted as a member, and a false seal and a false `complete` followed. `--newest-archive` forked a version in the same way.

**Cause.** The drone and the motes compared only versions, and `--newest-archive` turned the check off.

**Mend.** `KeyReport` carries the roster's digest, and the record keeps the digest of each roster that it made. Any other roster shows that the archive is old, whatever its version. The way on is [a recovery](a9-lost-archive.md), which `--newest-archive` now is too.

Motes compare digests too, since one of the other roster may come back before any flight meets it. A round's beacon carries the digest of its roster. A mote joins no round of another roster of its own version. If it adopts one during a round, it is not counted there, and takes no proof of continuity from it. The deployment's roster cannot fork, so its beacons are as they were.

**Tests.** `test_motes_do_not_take_two_rosters_of_one_version_for_the_same`, `test_a_roster_that_the_archive_never_made_does_not_pass_for_its_own` and `test_a_recovery_with_a_backup_makes_a_roster_above_both`, in `tests/device/test_lost_records.py`.

**Cost.** 8 bytes of a mote's RAM, and of one reply in each visit. A forged roster now costs a gap, since the drone cannot tell it from a true one. After the first roll call each `TreeBeacon` is 8 bytes longer (format 3). A mote of the other roster neither relays nor has its readings sealed until the recovery, or a later roster, reaches it.
