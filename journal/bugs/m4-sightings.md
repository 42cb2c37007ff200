# M4: second boards that the drone had met went unnamed

**Found by** an independent test of the drone, on daemons.

**How it showed.** Readings of a second board were in no row of `missing.csv` if clones restarted before each visit, if one board was wiped, or if the flight that met the second had no date. An unconfirmed clock that was 2,000 hours fast left a sound mote `silent` for that long. After a visit to a copy, the true board's refusals counted twice.

**Cause.** A visit drew its conclusion at once, by whatever clock it had, and only that was kept.

**Mend.** The record keeps a *sighting* of each visit that finds another flash or radio: its flight, both clocks, both lives and last visits, and the uptime. `drone/rival_boards.py` works the stretches out on reading.

- Two boards are sure only by dates that stand. The next dated visit to the same flash stands in for one with none. If only the motes' clocks show it, the time is `unchecked`.
- A flash is known by its life and its last visit, so a clone that comes back shows too.
- A silence that an undated flight ends lasts to the next dated one.
- A third flash leaves the id `unchecked`. The operator's cure and a chance wipe send the drone the same bytes, and only that answer is true of both.
- Where an id has had two boards, a report's refusals are counted from the earlier report that it can continue with the most.

**An option that lost.** Three more columns in every health report would change the table and its closed blocks, for figures that almost never change.

**Wrong guess.** That the next dated flight bounds an undated one. After a merge that flight may be the other team's, and earlier. Four of the twelve drawn histories of one board then showed two.
Thirty-five more seeds then showed a lone board as two in fifteen. A kill had kept a setting from the record, or another team's clock was slow or fast, or a merge had filed an undated flight too late. Each is now allowed for, and a seed of each is in the test.

**A test of this mend** found two more. Damage to both copies of the record took the sightings, and the time was whole again. All time before such a loss is now `unchecked`, for every id.
And a true board that was wiped just after a flight had met its copy was never named, since the record then had the copy's life. The sighting of a copy now keeps the original's.
It also found that a merge took the other team's undated report for the last, and so made clones of sound motes. That report is now picked by its time, and not by its flight.

**What is left.** A board that has restarted since the other was met, and is the only one to be met from then on, passes for a wipe or a rollback.

**Tests.** `tests/device/test_hidden_rivals.py`, with drawn turns, wipes and clocks.

**Cost.** Two sightings in the record for each wipe or rollback. An id that has had two boards with no addresses keeps an `unchecked` row for good, which raises no warning.
