# O12: one refused message held up all later ones

**Found by** an independent test of the gateway and the office, on real daemons.

**How it showed.** A broker with a limit of size refused one long record, and got no later value. A record whose parts were minutes apart was never published.

**Cause.** Each destination had one cursor, and a refusal counted as an outage. A record's parts were looked for within spans of time.

**Fix.** A message that a working destination refuses, or that is damaged, is set aside in the office's file, counted by `status`, and tried again. That holds for the broker, InfluxDB and the webhook. Parts are found by an index of the record's own time.

**Cost.** After a refusal the batch goes again one message at a time, so some come twice. A refused alarm may arrive after its ending. A message that is refused for good keeps `status` red.

**Tests.** `tests/office/test_queues.py`, with a real Mosquitto, InfluxDB and webhook.
