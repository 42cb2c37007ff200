# A backup that was refused in the air passed for a missed flight

**Found by** the black-box season `daemons-mishaps`.

**How it showed.** After a flight with an old backup, the newest archive said `MISSED FLIGHT`, counted nobody, called no roll and refused `--new-key`.

**Cause.** The backup went on setting clocks once it knew that it was old, and that is the trace of a flight.

**Mend.** An old record tells no mote the time. It hands out no roster or key either, so there is nothing to miss.

**Test.** `test_a_backup_that_is_refused_in_the_air_is_no_flight_that_the_newest_has_missed`, in `tests/device/test_lost_records.py`.

**Cost.** No clock is set until the newest archive flies, or `--recover`. Motes that a backup meets before any shows it to be old are still set. They may have been given a key, so the newest archive is right to doubt.
