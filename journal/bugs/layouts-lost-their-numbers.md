# A layout's own numbers were dropped, and boreholes came out at other motes' places

**Found by** an independent test of the clients.

**How it showed.** A plan's `motes.gpx` was sorted by name, or lost one waypoint, and was given to `survey new`. Mote 2's borehole was exported about 800 m from waypoint 2, and nothing linked the two. So it was with a GeoJSON whose features have integer ids beside their properties.

**Cause.** Such waypoints were numbered in the file's order and their names blanked, whatever those were. GDAL gives a GeoJSON's integer ids as no field.

**Fix.** Both count as an `id` does: a whole set from 0 numbers the motes, and any other becomes names. Features' ids are read from the file, since GDAL makes up those that are missing. Of a GPX file only the waypoints are read, where each point of a track became a mote.

**Cost.** A survey that was made from such a file keeps its places. `export --places` with the same file names the differences.

**Tests.** `test_a_points_number_is_its_motes_id_or_name` and the two after it, in `tests/geo/test_gis_inputs.py`.
