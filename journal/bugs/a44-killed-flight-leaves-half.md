# A44: a killed flight left half of its work

**Found by** an independent test of the drone, on real daemons, which stopped the program after each sync.

**How it showed.** A kill between two commits of a landing brought back a `complete` that had been withdrawn. And after a killed first sortie, to "fly the rest of it" began a new flight, whose roll call wrote off the motes that had been met.

**Cause.** A landing took four commits, and its cover came before the voiding that it called for. A sortie left a record for the next only when it ended by itself.

**Mend.** `saving` nests, and a landing is one commit, with `behind_s` and `unwatched_s`. So are a pause, the dating of a flight, and a take-off with its orders. A first sortie writes the record for the next at its take-off.
If it was killed before its clock was trusted, the sortie that goes on gives the flight its take-off. One that comes too late to go on says `FLY AGAIN`.
A landing that 0.4.0 left half done shows by retirements that no landing has cleared, and its cover then upholds nothing.

**Wrong guess.** The first try kept the killed sortie's take-off, which an unproved clock had given.

**Tests.** `tests/device/test_killed_flights.py` holds a copy of the archive to its statements after every commit, and kills a first sortie at each.

**Cost.** None was found. A flight makes fewer commits.

**A fault of the mend.** An independent test gave up a roll call whose first sortie was killed, and later flew its routine route in sorties. That took over the roll call, and wrote off the motes off the route. A first sortie that is flown again now writes nobody off, unless it or a later one asks for the roll call again (`tests/device/test_wrong_clocks_of_teams.py`).
