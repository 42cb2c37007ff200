# O11: InfluxDB's values and flags disagreed

**Found by** an independent test of the gateway and the office, on real daemons.

**How it showed.** With two loggers on one mote, good values were flagged `missing`. A withdrawn value stayed beside the flag `error_code`.

**Cause.** A record named the other logger's depths too. And InfluxDB merges the fields of two points, so a write cannot remove a value.

**Fix.** A record has only its own logger's channels. For InfluxDB it is judged beside all of the mote's records of that time, by the export's code, so the order of arrival does not matter. A point that is to lose its value is deleted first. Making the flag a tag was rejected, since the withdrawn point would have stayed `good`.

**Cost.** One more index in the office's file. A record that shares its time is judged twice. Two records that conflict now give the flag `conflict`, where the last one stood. The office needs the right to delete. Deletion was tested only on InfluxDB 1.6. A correction that no later record follows still changes no point.

**Tests.** `tests/office/test_queues.py` sends withdrawn and repeated records in random orders, and compares InfluxDB with the export.
