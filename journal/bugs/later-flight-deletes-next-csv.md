# Every flight but the first deleted a team's own `next.csv`

**Found by** an independent test of the archive's checks.

**How it showed.** Notes that were saved as `next.csv` and `next.waypoints` in the drone's folder were gone after the next flight.

**Cause.** Once `visits.csv` was there, both were taken for a flight's.

**Mend.** Each must also begin as a flight's does.

**Test.** `test_a_later_flight_keeps_a_teams_own_next_route`, in `tests/device/test_one_archive.py`.

**Cost.** None.
