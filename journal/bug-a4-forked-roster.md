# A4: a backup gave one version of the roster two meanings

**Found by** independent tests of the drone and of the operator's tools.

**How it showed.** A restored backup called the roll, and made a second version 1. No flight noticed the mote that held the first. It voted as a member, and a false seal and a false `complete` followed. `--newest-archive` forked a version in the same way.

**Cause.** The drone and the motes compared only versions, and `--newest-archive` turned the check off.

**Mend.** `KeyReport` carries the roster's digest, and the record keeps the digest of each roster that it made. Any other roster shows that the archive is old, whatever its version. The way on is [a recovery](bug-a9-lost-archive.md), which `--newest-archive` now is too.

Motes still compare only versions among themselves. So between a backup's roll call and the drone's next visit to a mote of the other roster, such a mote may vote as a member. The third of safety's assumptions has then failed, and no hour is `complete` once the drone has met it.

**Tests.** `test_a_roster_that_the_archive_never_made_does_not_pass_for_its_own` and `test_the_word_that_a_backup_is_the_newest_makes_a_roster_above_both`, in `tests/device/test_lost_records.py`.

**Cost.** 8 bytes of a mote's RAM, and of one reply in each visit. A forged roster now costs a gap, since the drone cannot tell it from a true one.
