# T34: the wrong GIS file was opened, and a site file was passed over

**Found by** an independent test of the files that people bring, and one of the clients.

**How it showed.** `!plans/motes.gpkg` was read and written as `plans/motes.gpkg`. A summary with a line that began `basin.` made a site file a scenario.

**Cause.** pyogrio parses every path as a URI. A scenario was told by a pattern on the file's text.

**Fix.** A path with `!`, `;` or `?` is read through links in a temporary folder, and written there and copied. A scenario is told by its parsed keys.

**Wrong guesses, and what is left.** At first a slip in the site file was raised while it was looked for, which would have taken the live page with it.

**Cost.** A site file is parsed twice.

**Tests.** `tests/geo/test_gis_paths.py`, `tests/cli/test_odd_paths.py` and `tests/sites/test_own_rows.py`.

**A later test** ran `load` and `export` from within the drone's folder, whose name a relative path lacks, so the site file was passed over. The path is now resolved too (`tests/sites/test_turns.py`).
