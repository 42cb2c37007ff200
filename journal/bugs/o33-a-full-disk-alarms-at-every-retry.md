# O33: a nearly full disk raises its alarm at every retry

## How it showed
It was found by an independent test of the fixes to the office and its gateways, on real daemons.

The office's disk had 60 KB free. In two hours the webhook got 117 alarms of the kind `office_disk_full`, each with another id.

## The cause
After a refusal the gateway sends a bare heartbeat, which fits. `Service.take` in `office/service.py` then takes the disk for mended, and the next upload of readings raises a new alarm.

## The fix
Once readings have been refused, only an upload with readings ends the alarm.

## The test
`tests/office/test_after_faults.py` lets only heartbeats through, and then mends the disk.
