# A kill could leave a route that grounded the drone, and a route saved in flight was deleted

**Found by** a reading of the mend that keeps a team's own route.

**How it showed.** A flight that was killed between writing `next.csv` and its digest made every later one refuse to take off. A `next.csv` that the team saved while the drone flew was deleted as it landed.

**Cause.** The digests were written last, and were consulted only before the take-off.

**Mend.** The files get their names only once their digests are on disk. A landing checks again, leaves a file that is not its own, and says that it wrote no route.

**Test.** `test_a_route_that_is_saved_during_a_flight_is_kept` and `test_a_kill_as_the_next_route_is_written_grounds_no_flight`, in `tests/cli/test_fly.py`.

**Cost.** None.
