# T35: a borehole's series was wrong

**Found by** an independent test of the clients.

**How it showed.** A new logger's rows from the camp passed as the old one's. A day with three values in four had a mean. The manual's way to mend a file emptied the series.

**Cause.** `--for` was asked only of loggers that overlap. Each end of a period was judged apart, so jitter hid a slot between two. A mote rounds its stamps down to 20 s.

**Fix.** Any two labels on one mote need `--for`. A mean needs a value for each slot, and no gap may begin in its period. `submit` waits until the mote's stamps have passed each `taken_until`, and refuses if that is over ten minutes off.
Profiles that name no borehole stay unread if their mote's name or its other records are of another.

**Wrong guesses, and what is left.** To round `taken_until` in the reader would keep wrong rows of that same tick as good, which is worse. Where nothing but the site file says whose a bare profile is, a wrong mote in it cannot be found out. Nor can two loggers that have the same label, or none.

**Cost.** A day from which jitter has moved a record has no mean. A mended file may wait 20 s, and as long as the mote's clock is slow.

**Tests.** `tests/sites/test_own_rows.py`.

**An independent test of this mend** found that a logger which takes 602 s for ten minutes had lost its means. Slots are now counted by its mean step, within 5% of the declared one.

**A second such test** found that one mean step served a whole series. Each period now has its own.

**A third independent test** found no mean for the period in which an interval changes, nor for a moved depth of the slower of two loggers. The shortest interval had been asked of the whole period, and for a moved depth that of any logger.
`sites/periods.py` now parts a period where the interval changes, and weighs the parts by their lengths (`tests/sites/test_periods.py`).
It also found that the wait for `taken_until` never ran on a live mesh, which keeps its date under another key (`tests/live/test_waits.py`).

A row of six decimals that went in before a site file, and again with it, conflicted with itself, since a profile at the depths of the survey keeps four. Temperatures within that rounding now agree (`tests/sites/test_fine_values.py`).

A fourth test found that I had let a part with no deployment pass as too short for a slot, so a month had the mean of its last 30 hours. Such a part now leaves its period without a mean.
