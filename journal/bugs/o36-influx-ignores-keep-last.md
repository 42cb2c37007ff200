# O36: InfluxDB has a conflict where the site file keeps the last value

## How it showed
It was found by an independent test of the fixes to the office and its gateways, on real daemons.

The site file had a correction with `keep = "last"`. A file of two rows was submitted, and then a corrected one. The export had the corrected values, but both points in InfluxDB had the flag `conflict` and no value. Release 0.6.0 has the corrected values there.

## The cause
`Reader.revised` in `office/values.py` judges a record beside only the readings of the same time. The file's other rows then look like lost readings, so it cannot tell which of the two rows was submitted last.

## The fix
The office also gives `order_of` the serial numbers of all the mote's readings, so those in between are no break. A gateway sends its newest batches first, so a reading in between may come after both rivals. When one closes the last gap, the points that it settles are written again.

This costs a search of the mote's readings for each batch of messages with rivals, and only if a station on that mote has `keep`. If only a flight closes the gap, the point stays a conflict, as in [O16](o16-what-no-gateway-brings.md).

## The test
`tests/office/test_after_faults.py` sends the rows in seeded orders, and compares the points with the export.
