# A missed flight went unnoticed while a recovery's key waited

**Found by** an independent test of the drone, on real daemons.

**How it showed.** The roll call of a `--recover` fell short. Later a restore lost another roll call. A mote told of that flight, but `fly` said nothing, and an hour was `complete` without a sealed reading.

**Cause.** Until its key was in use, a recovery excused every visit that the archive lacked, also later ones.

**Mend.** It excuses only those from before it.

**Test.** `test_a_missed_flight_shows_while_the_key_of_a_recovery_waits`, in `tests/device/test_lost_records.py`.

**Cost.** If a lost flight's clock was so fast that its visits seem later than the recovery, `fly` says `MISSED FLIGHT`, and the motes must be named again.
