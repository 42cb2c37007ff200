# O25: an impossible time was published as sound

**Found by** an independent test of gateways, the office and their clients, on real daemons.

**How it showed.** A row of 2061 that had only error codes made points in InfluxDB.

**Cause.** The doubt was read from the cells' flags, where other reasons come first.

**Fix.** It is read from the record. In the same code, a reading that only its mote's clock dates now gets the time and the doubt that earlier flights give it in an export.

**Cost.** The office opens the archive for each batch of such readings.

**Tests.** `tests/office/test_values.py` has both.
