# T62: depths were read in the wrong unit

**Found by** an independent test of the clients.

**How it showed.** Under the title `Thaw depth (cm),45`, a table headed `Date/Depth (m),5,10,20` was stored at 0.05 to 0.2 m. Inches and feet were stored as metres if they stood in a long table's row or column of units, in `depth_in` above a row of units, or above the header.

**Cause.** The first text with the word `depth` and a unit other than metres set the scale, and anything else meant metres. A long table's units were pasted into one such text.

**Fix.** Depths now follow the rule for temperatures. A heading, a row or column of units, or a title that says nothing else *states* the unit. Any other title only *hints*. A hint alone, an unknown unit or two statements that differ ask for `--depths`.

**Cost.** A title such as `Temperatures by depth in cm` was heeded, and now asks.

**Test.** `tests/inputs/test_titles.py` has five units in eight places, under each of four notes.

**The same test** found `Channel,1,2,3` under `Depth (m),0.5,1,2` stored at 1, 2 and 3 m, since the last row that could be a header won. Bare numbers now ask for `--depths` if they are labelled as channels, or another row gives each a different depth.

**An independent test of this mend** found that the month in `Date (m/d/y)/Depth` now stated metres, and that plain titles such as `Soil depth (cm)` were refused, as were a column `code` and `GMT (UTC+00:00)`. All are read again.
It also found older misreads, which now ask: `centimètres`, `Zentimeter`, `Depths: 5, 10 cm`, and a row of depths with `air` in it.
