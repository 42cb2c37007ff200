# The next flight's deadline ignored damage to the archive

**Found by** an independent test of the clients.

**How it showed.** A reading of hour 1 was damaged at hour 42. `status` and `watch` gave hour 86 as the deadline for losing nothing, and a flight that kept it lost the reading.

**Cause.** The deadline went by the flights' covers alone.

**Fix.** It is a window after the first damaged hour that no later flight has gone back for. An hour that the flash cannot have held until the last flight is passed over. `status` names the damage.

**Tests.** `test_damage_brings_the_next_flight_forward_until_one_has_mended_it`.

**Cost.** After damage a flight may be overdue at once.
