# Tests that changed with the gateway

| test | change | why |
| --- | --- | --- |
| `audit/test_torture.py::test_a_storm_has_every_fault_and_kills_no_more_than_is_promised` | `uplink` is left out of the kinds that a plain seed must have | Older seeds keep their scenarios. `audit/test_gateway_rules.py` requires that `--gateways` gives each gateway that fault |
| `testbed/test_process_lock_step.py`, `REPEATABLE_FAULTS` | gains an `uplink` fault | The list must have every kind |
| `gateway/test_uploader.py::test_a_backlog_does_not_keep_fresh_readings_waiting` | Its first draft gave a backlog of 12 hours a fixed 18 hours to clear, on an uplink of twice the traffic. It now gives the time that the spare bytes take, about 23 hours, and also requires that no fresh page waits at all after the second hour | The 18 hours were a guess, and nothing promises them. The one rule that met them kept fresh pages waiting for up to 23 minutes, which the same test forbids ([the figures](../gateway.md#the-uplink)) |
