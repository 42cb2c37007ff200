# O31: one dead connection silences a gateway for hours

## How it showed
It was found by an independent test of the fixes to the office and its gateways, on real daemons.

The office was restarted, so the gateway's next upload opened a new connection. That one went dead, though every later one would have worked. The gateway meant to wait 28 minutes for an upload of 2.6 KB, where release 0.6.0 calls again after three. By the same rule it waits three hours for an upload of 32 KB.

## The cause
`Client.close` in `gateway/client.py` forgets the speed of the uplink, so the next upload gets the time that the slowest uplink would need. The uploader begins again with a bare heartbeat only after a failure, and not after the office has closed an idle connection.

## The fix
The speed is forgotten only after a failure. A call on a new connection then gets the same time as on the old one. The heartbeat that follows a failure may still wait about 15 minutes.

## The test
`tests/office/test_after_faults.py` restarts the office, and looks at the time that the next connection gets.
