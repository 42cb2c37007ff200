# O26: unread rows were published as a borehole's

**Found by** an independent test of gateways, the office and their clients, on real daemons.

**How it showed.** Rows that went in without the site file were published uncorrected under the borehole's name, and overwrote its points.

**Cause.** Such a profile went under its mote's name, which is often the borehole's.

**Fix.** It goes under the mote's id if its name is a station's.

**Cost.** Those messages have another topic and `station` than before.

**Tests.** `tests/office/test_values.py`.
