# T3: a borehole came out under another's name or place

**Found by** independent tests of the clients, of a rehearsal and of earlier leads.

**How it showed.** Each of these exited 0.
- With a dead mote's row dropped from `motes.csv`, every later mote took its neighbour's name and place, 950 m away.
- A layout from before `provision --add` moved the added mote by 1.9 km.
- `export --places` with the team's sheet in another order swapped the boreholes.
- A GeoPackage whose key is called `id` lost the team's ids.
- With a team's ids from 1, a click in `watch` opened the neighbour.

**Cause.** One reader served both a new survey, whose motes may be numbered by row, and an existing one, whose motes may not. Each flight wrote the result over the archive's, with an origin
of its own, under which the metres of unlisted motes stayed. GDAL does not list a key among the fields. `watch` took the first mote whose id *or* name matched.

**Fix.** `load_places` gives each row to a mote by its id, or by a name that the archive knows, and refuses any other. `geo/places.py` adds that to the archive's places, on the archive's own map,
and refuses what differs. `--trust-layout` is the way to correct the archive. A run's `motes.csv` is never numbered afresh. The key is read as a field. In `watch` an id always means its own mote,
and the address keeps ids. A mote without a name is not called `mote-6` if another is.

**Tests.** `tests/exports/test_round_trip.py` takes generated layouts and loggers' files through flights into every output, and takes the way on from each refusal. Also
`test_a_geopackages_key_may_be_the_teams_id`, `test_a_runs_layout_that_has_lost_a_row_is_not_numbered_afresh` and `test_an_id_never_opens_the_mote_that_has_it_for_a_name`.

**Cost.** A correction of a name or a place now needs `--trust-layout`. A file without the motes' ids no longer places an archive that has no names. No format changed. An archive that
was already misplaced stays so until it meets the right layout, which is then refused with the differences, and mends it with `--trust-layout`.
