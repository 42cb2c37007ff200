# Three more layouts put boreholes under other names or places

**Found by** an independent test of [the last fix](feature-ids-outweighed-names.md).

**How it showed.**
- A GeoJSON had a long note before its features, whose ids were not in order. Five of six motes were exported 0.9 to 1.9 km off, without a word.
- Feature ids that were text, as GeoPandas writes them, still outweighed names, and an export's field `mote` too.
- A plan's `motes.gpx` with named motes was sorted by name. Eleven of twelve boreholes came out under other names, without a word.

**Cause.** Every kind of number was poured into one cell, `id`, and what it meant was then guessed from its values. If that failed, the order of the rows was taken, whatever else the file said.
And GDAL sorts some GeoJSONs by their features' ids, and shows those that are text as a field.

**Fix.** [One rule](../../docs/planning.md#describe-the-site). An id that is stated as a mote's, as in every file of Frostline's own, is kept apart from all other numbers, and is obeyed or refused.
The order of the rows counts only if nothing in the file gives another. GDAL never sees a feature's id, which travels among that feature's properties. A CSV's column `mote`, which was passed over, is read too.

**Cost.** A new survey now refuses a plan that has lost a mote, a field `mote` that counts from 1, and named points whose feature ids count from 0 out of order. Each message has the way on.
Points in a zipped or malformed GeoJSON must be unpacked or converted first. A survey that was made from a misread file keeps its places. `export --places` with the plan's file names the differences, and `--trust-layout` takes the file's.

**Tests.** `tests/geo/test_which_mote.py`. Two in `tests/geo/test_gis_inputs.py` changed: a plan's waypoints with a gap were numbered afresh and are now refused, and a doubled waypoint is refused in other words.
