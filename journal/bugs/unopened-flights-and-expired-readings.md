# `watch` and `report --quick` called readings lost that a flight had brought

**Found by** an independent test of [the last fix](watch-judged-flights-it-had-not-opened.md).

**How it showed.** After a partition, both had 10 readings lost as "Never sealed". A flight that neither had opened had brought them all. In another run, 11 that a flight took while they were pending were "not fetched in time".

**Cause.** A flight takes whatever it finds, but only what had sealed, or was pending on its own mote, was thought to be within its reach. `report --quick` took no notice of its flights.

**Fix.** A reading that was taken before such a flight is neither late nor lost. If it has sealed, it is "not looked at". If it had expired, it is in doubt, so that the expiry is still shown.
An unsealed one whose mote died before the flight stays in doubt, as it "may be lost": only the flight's answers can tell.

**Cost.** `report --quick --json` has the new fate `expired_unopened`, and counts as `unopened` what was pending at a flight.

**Tests.** `test_what_an_unopened_flight_may_have_brought_is_neither_late_nor_lost`, and `test_nor_are_expired_readings_called_lost_before_a_flight_is_looked_at`.
