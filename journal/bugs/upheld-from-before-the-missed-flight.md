# Visits from before a missed flight upheld the backup

**Found by** an independent test of the rules for a missed flight, on real daemons.

**How it showed.** A backup from between two sorties, or from a time of doubt, missed a roll call. Motes that had been written off ended the doubt, and an hour was falsely `complete`.

**Cause.** The motes of earlier sorties, and the upholders of an earlier doubt, counted whenever they had been met. So did those who were later passed the missed roster by a mote that died unmet.

**Mend.** Each sortie adds only the motes that it has met itself. A second missed flight strikes the upholders whose clocks have not been set since. When an unmet mote is retired, or found with a new flash, all must be met again.

**Test.** `test_a_sortie_from_before_the_missed_flight_upholds_nothing`, `test_upholders_may_since_have_had_a_roster_from_a_mote_that_can_no_longer_tell` and `test_those_who_upheld_a_backup_before_a_second_missed_flight_must_do_so_again`, in `tests/device/test_lost_records.py`.

**Cost.** While a mote is yet to be met or retired, a flight in sorties covers nothing unless its last meets nearly all. A flight with `--retire` ends the doubt only if it meets all the others.
