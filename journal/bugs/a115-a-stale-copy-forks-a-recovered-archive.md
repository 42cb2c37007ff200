# A115: after a recovery, a routine flight with a stale copy makes the merge a false conflict

**Found by** an independent test of the operator's tools, in a recorded history of real daemons.

**How it shows.** A team recovers from a backup that lacks a roll call. The lost archive turns up, and merges with no conflict. Somebody then flies a routine flight with it, gets `OLD ARCHIVE`, and merges again, as that warning advises. The merge says that the teams called the roll and changed the key apart, and exits with 1. The merged archive confirms no hour and refuses roll calls until a second `--recover`.

**Cause.** `_has_recovered_from`, in `drone/merging/branches.py`, accepts the other archive only if its last flight came before the recovery. This one has flown since, although it has made no roster and no key. The first merge kept no digest of its roster, so nothing else explains that roster.

**Test.** `test_a_routine_flight_with_the_archive_from_before_a_recovery_is_no_conflict`, in `tests/known/test_merges_after_a_recovery.py`, is expected to fail.
