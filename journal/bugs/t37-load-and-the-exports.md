# T37: `load` differed from the exports

**Found by** an independent test of the clients.

**How it showed.** It hid flagged records, flagged a good value, crashed on an empty borehole and a planned mote, and gave each borehole its own weeks.

**Cause.** `raw` and `flags` had only the series' rows. NetCDF and the tables each chose a cell's flag. Each series was resampled from its own first day.

**Fix.** Records with no slot have rows too. `by_depth` gives a cell's flag to every format, and NetCDF has `impossible_time`. Periods count from the first day of any station that was loaded.

**Cost.** `raw` and `flags` can have more rows than `series`, and one time twice. A mean over several days works out every station.

**Tests.** `tests/sites/test_every_format_agrees.py`.
