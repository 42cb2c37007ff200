# O27: readings stay on a limited gateway if the network forgets idle connections

## How it showed
It was found by an independent test of gateways, the office and their clients, on real daemons.

Eight motes took 200 readings an hour, and the gateway had the limit that is said to suffice, 31,600 bytes an hour. A relay forgot each connection after five idle minutes, as a mobile network's router may. In two runs, only 74% and 70% of 1,000 readings reached the office within an hour, and nearly all the others were still waiting at the end. Without that rule, all came in time.

## The cause
`gateway/client.py` keeps an idle connection, and does not try a new one when that proves dead. So the first upload of each round fails. `gateway/uploader.py` counts its bytes in full, and then pauses for up to half an hour. What has waited for an hour is a backlog, which gets only the bytes that fresh items leave.

## The test
`tests/known/test_limited_uplinks.py` runs the uploader for nine hours of a made-up clock, on such a line.
