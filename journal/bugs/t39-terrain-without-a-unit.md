# T39 (K6): terrain with no unit was taken for metres

**Found by** [an independent test of earlier mends](../breaking-the-mends.md).

**How it showed.** Low ground in feet, and a map of kelvin, passed as terrain, so routes had false altitudes. Rock that an outline drew as a line got motes, without a word.

**Cause.** A raster with no unit counted as metres unless its values looked wrong, and these look right. Only an outline's polygons were read.

**Fix.** A file that states no unit is refused until the user gives `--terrain-in-metres`. The checks of its values still apply then, so the option lets no hillshade in.
Every unit that a file states must be metres, and no longer just the first. An outline's lines, in any layer, are counted and named as left out.
They are not made into holes: a closed line may be a contour or a track, and an open one has no inside.

**The same mistake elsewhere.** GDAL gives a band the unit of its vertical datum, and `gdaldem slope` copies that datum. So such a map of slopes said "metre", and skipped every check. A datum now states the unit, but leaves the checks on unless the user gives the option too.
The command that the refusal advised, `rio edit-info`, fails on a cloud-optimized GeoTIFF. It now advises one that makes a copy.

**What no program can tell.**
- A wrong offset changes no route, since each altitude is counted from the take-off's cell of the same model. Only the printed altitude of the take-off is out, and the manual has the user compare that with a map.
- A void that was filled with plausible heights has the same bytes as a true model of other ground. Any rule that refuses the one refuses the other. So does a file that says metres and is not. Only a second source of heights could tell, and that is the user's map.

**Cost.** Many published models state no unit, so commands that gave one need the option.

**Tests.** `tests/geo/test_false_ground.py` (the three tests from `test_metres_feet_and_kelvin`) and `test_rock_that_is_drawn_as_a_line_is_not_passed_over_in_silence`.
