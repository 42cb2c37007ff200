# O22: a gateway loses waiting readings and tells nobody

## How it showed
It was found by an independent test of gateways, the office and their clients, on real daemons.

Five readings waited on a gateway whose uplink was down, and its `gateway.db` was cut to no bytes during a restart. In a second run the disk took no writes, so the readings waited in RAM, and the daemon restarted. In both runs they never reached the office, `lost_batches` stayed 0, and no status or alarm named a loss. Their sources still had them.

## The cause
`Disk._open` in `gateway/disk.py` takes an empty file for a new one, and nothing outlasts a restart to say that items were in RAM. The office says nothing when a gateway that had bytes waiting calls with a new disk.

## The test
An emptied file is now reported in the gateway's log and status, since its journal shows that it was not new. `tests/gateway/test_disk.py` shows that. The case of the RAM is open, and has its test in `tests/known/test_unsaid_by_the_office.py`.
