# T31: units were guessed from loose text

**Found by** an independent test of the files that people bring.

**How it showed.** 41 °F went in as 41 °C, `Therm_F` was converted though it was in `Deg C`, and 10 ftH2O became 10 kPa. A unit with two digits, in any column, lost all units.

**Cause.** One pattern ran over a heading joined with the rows below it, and its first hit won. A sensor's unit could differ from its field's only if both were known.

**Fix.** `inputs/loggers/units.py` tells statements from hints. A statement is a whole cell of units, a word for degrees, or what a heading sets apart. Only a statement or an option converts. A hint, an unknown unit or two that differ make the command ask.
A sensor's field cannot change its unit without leaving its past unread, so its deployment answers with `trust_units`.

**Wrong guesses, and what is left.** Campbell's manual bears out TOA5's four lines, and spells the unit `C`. No specification of HOBO's, GeoPrecision's or RBR's was found, so the files that come with `tsp` were read before and after. Those of these makes gave the same rows. Files of makes that were never supported now ask for a unit.
At first a lone letter did not count towards a row of units, and the drawn files lost `,K,K,1`.

**Cost.** `T_0m_F` and a title that speaks of Fahrenheit now need `--unit F`. With the checks of T32 and T33, reading 87,600 rows took 2.9 to 3.0 s of processor for 1.9 to 2.5, on a loaded machine.

**Tests.** `tests/inputs/test_drawn_files.py` writes known values into eight layouts, 150 files each.

**An independent test of this mend** found that a column of units counted only in its first row, that `Depth (in m)` had become inches, and that a µ from Windows was dropped like a degree sign. All three are mended.

**A third independent test** found `°F` under `Unit1` or `Einheit`, and above the header, passed over. A column of units had been known by its heading. Now the cells of every column that is not read are hints, whatever its heading, if most rows have them or they are degrees. So is any cell of a title that is a unit.
A hint converts nothing, and makes the command ask. I also took `(F)` anywhere in a title for one, and undid that, since `Hole (F)` is a name. The tests are in `tests/inputs/test_other_columns.py`.

**A fourth such test** found a column that turns from `C` to `F`, which now refuses the file, and `depth_uom`, which is now heeded like any column that speaks of depth and holds a unit of length.

**A later test of the clients** joined downloads titled `# Units: °C` and `# Units: °F`. One `--unit` silenced both hints. A later part whose titles hint at another unit now refuses the file (`tests/inputs/test_what_a_file_says.py`).

**A later test of the clients** stored °F as °C under `TempUnit: F` and `Temperature scale: F`. A letter counted only after a whole word from a short list. It now hints after any word that ends in `unit` or `scale` too (`tests/inputs/test_titles.py`).
