# O28: one urgent sensor keeps other readings on a limited gateway

## How it showed
It was found by an independent test of gateways, the office and their clients, on real daemons.

Eight motes took 200 readings an hour, and the gateway had the limit that is said to suffice, 31,600 bytes an hour. One mote marked its readings as urgent. Only 72% of 600 readings reached the office within an hour, and the others were still waiting at the end. Without the marks, all came in time.

## The cause
Urgent readings bring about 21 rounds an hour. `Uploader._choose` in `gateway/uploader.py` sends each urgent batch and each piece of news at once, and each request costs about 400 bytes besides. That is more than the 12,000 bytes which the formula allows, and the other batches pay for it.

## The test
`tests/known/test_limited_uplinks.py` runs the uploader for nine hours of a made-up clock, with a round every three minutes.
