# O13: a fault of a gateway's disk stopped its mote or its calls

**Found by** an independent test of the gateway and the office, on real daemons.

**How it showed.** One flipped bit crashed the daemon at every start, or was blamed on a thief. A read-only disk stopped all calls.

**Cause.** Only two of SQLite's errors counted as damage, rows had no checksums, and an upload waited for a write.

**Fix.** Each row has a checksum, and a damaged batch is counted as lost and not sent. Any error that does not blame the device is damage. The file is then set aside, and its sound items are read from its pages into a new one. What cannot be written is kept in RAM, and the calls go on.

**Cost.** Eight bytes an item. A repair may send some items again. Under a limit of bytes, a gateway whose disk takes no writes, or was repaired at its start, is silent for its first hour. What it sent while the disk took no writes is forgotten if it restarts with a disk that takes them again.

**Tests.** `tests/gateway/test_disk.py` flips bits and zeroes pages with seeds, and opens the file read-only.
