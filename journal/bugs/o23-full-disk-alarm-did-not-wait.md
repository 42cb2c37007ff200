# O23: the alarm of a full disk did not wait for its destination

**Found by** an independent test of gateways, the office and their clients, on real daemons.

**How it showed.** A webhook that was down while the office's disk was full never got `office_disk_full`.

**Cause.** That alarm was only in RAM.

**Fix.** It is stored with the first save that succeeds, under the same id.

**Cost.** It is still lost if the office restarts before any save has succeeded.

**Tests.** `tests/office/test_queues.py`.
