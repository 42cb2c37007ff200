# Leads on the clients and the files

Each came from reading, or had been seen once.

| lead | what came of it |
| --- | --- |
| An `--again` that is broken off starts from row 1 | Mended: `test_again_goes_on_where_it_was_broken_off` |
| `--follow` never offers expired rows again, and keeps the old id when another mote takes the socket | Mended with [T30](bugs/t30-follow-loses-rows.md). The drawn histories have expiries |
| A new live mesh in an old folder skips rows | Mended as [T50](bugs/t50-what-counts-as-taken.md) |
| "Submit the file again" offers nothing if the lost part of a record had sealed | The advice is now to submit it `--again` |
| `(AKST)` is read as summer time; `Depth z (m)` names UTC; `SoilTempF_1` and `Depth (in)` name no unit; `Delta Time` is passed over | Mended with [T31](bugs/t31-guessed-units.md) and [T32](bugs/t32-guessed-times.md). The last is named in a note |
| An export of a range forgets damage, and `--borehole` leaves other motes unguarded | Mended as [T42](bugs/t42-export-overlooks-damage.md) |
| NetCDF flags an impossible time as an error code; a gap of withdrawn records has the wrong cause; `means(name, "0D")` ends in a traceback | Mended with [T35](bugs/t35-wrong-series.md) and [T37](bugs/t37-load-and-the-exports.md) |
| `fly /dev/zero` ends in a traceback | Repeated with `--radio`. Only the first megabyte of a survey's file is now read |
| `submit --csv` ends with stale counts | It now asks after its oldest pending rows as it ends. Later ones may have sealed out of turn, and `--wait` asks after all |
| A site is sized at 3 bytes a depth | Repeated, and mended as [T56](bugs/t56-site-sized-too-small.md) |
| Hundreds of `Sensor.wait` may starve the timers | Not repeated. Six daemons ran 60 times too fast on a loaded machine, with 0, 600 and 2,400 threads waiting at one. Its reading sealed after 13.1, 13.1 and 13.8 s, in one run each. Each waiter sleeps half a second between questions |
| Seals out of order can pass the 15 runs of fates | Repeated. It stays open under [M15](bugs/m15-unknown-fates.md) |
| `/metrics` and `data.temperatures` keep values that a site file withdrew | Repeated. The metrics and the map now leave them out. Tables by mote are what was given, as `mote-N.csv` is, so `load` warns instead (`tests/sites/test_beside_the_site.py`) |
| Our own table for GTN-P needs `--zone`; a byte order mark in mid-file refuses it; a code of 9.9e37 cannot be declared | All repeated, and are mended, with tests in the same file |
| Edits to `x,y` in `motes.csv` are ignored if it has degrees too | Repeated. Nothing tells which of the two was edited, and to refuse it would also refuse edited degrees. Each command now says that only the degrees count (`tests/inputs/test_edited_layouts.py`) |
| The alert `Refusals` misses those of the first flight | The metric has no earlier sample then, so `delta` is 0. The manual's rule now counts a new series from 0 |
| A kill between taking an awaited row and saving that leaves a false `REFUSED` | Not tried. By reading, both come before the reply, so the sensor offers that row again, which forgives it. If it never does, one true refusal stays named |
| The daemon's index is made anew at each dropped segment | True by reading, and its first question read every sealed reading too. It now reads on segment by segment, and only the pending, unless an id has no known fate (`tests/device/test_own_index.py`) |
| A cut time in the last column is taken; a column of zones headed `Offset` is ignored; `Time of max` becomes the time | Mended, with tests in `tests/inputs/test_other_columns.py` |
| Terrain in single bytes passes if it is tagged as metres | Not tried. A file that states its unit is taken at its word, and bytes can be true heights |
| A logger that pads, and writes fewer digits beyond some value, has its first whole numbers there called cut | True by reading, unless it keeps its count of digits. But `10` after `9.50` is also what a cut leaves of `10.25`, so it stays named |
| A minus that follows its number is lost to a cut | Repeated for a last line without a line break, and [mended](bugs/t40-whole-files-called-cut.md) once the file has had one such minus. Before a line break, `0.30` among values of either sign has a whole number's bytes |
| A second part of a file names a zone where the first names none | Repeated: it was taken for the whole file's. [Mended](bugs/t32-guessed-times.md) |
| `--time-column` for a time of an extreme | Tried. One with a date is taken as told. One with only a time of day has each row named, and none is taken |
| Layouts, outlines, site files and text rasters as other programs save them | Tried, in 212 variants of a layout in degrees and one in metres, GeoJSON, KML, TOML and an ASCII grid. None was misread, and each refusal named its cause. Binary formats were not varied |
| Joined parts titled AKST and AKDT pass under one offset; a title that mentions cm rescales a long table's `depth_m` | Both are mended, with tests in `tests/inputs/test_what_a_file_says.py`. The first is now refused, and in the second the column's own heading wins |
| Some files with semicolons and decimal commas are refused | Repeated, in 2 of 3,000 drawn files: the library that finds the separator chose the comma. A rule for that refused sound tables with commas, and was undone. [A narrower one](bugs/t40-ordinary-input.md) mends it |
| An export that is submitted again is corrected twice | Its values conflict with the first ones, and are flagged (`tests/sites/test_turns.py`). If those were withdrawn, nothing tells it from a logger's file |
| `load(motes=3)` ends in a `TypeError` | One id now counts as a list of it |
| The fuzzer of visits ends in an `IndexError`, at seeds 24 and 26 | A lying reply had the drone ask for copies, and a mote that is replayed from a file had no such stream. It now has an empty one (`tests/drone/test_replayed_streams.py`). No command gets there, since such a mote never says that it has copies |
