# A flight that never landed hid a missed flight, or passed for one

**Found by** an independent test of the mends of the archive, on real daemons.

**How it showed.** A backup from between two sorties, or from after a kill, took every later visit for its own, and was falsely `complete`. The only archive said `MISSED FLIGHT` of its own killed flight, once an undated one had followed.

**Cause.** When a flight was in the air was guessed from the next one's take-off, and from dates that later flights revise.

**Mend.** Each sortie notes its span, by its own clock and a minute ahead, before it tells a mote the time. Nothing revises that.

**Test.** `test_a_backup_of_a_flight_that_never_landed_still_sees_what_it_has_missed`, in `tests/device/test_lost_records.py`, and `test_its_own_killed_flight_is_not_one_that_an_archive_has_missed`, in `tests/device/test_flight_mishaps.py`.

**Cost.** The record of rosters is written once a minute in flight. An earlier release's flights are taken to end a minute after their last health report.
