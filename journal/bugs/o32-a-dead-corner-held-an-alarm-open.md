# O32: a dead corner kept `sealing_stopped` open for good

**Found by** an independent test of [the new alarms](o7-landslides-and-false-alarms.md), on real daemons.

**How it showed.** Three motes were cut off with a gateway, and then died. The other nine sealed every round, but `status` said that nothing seals, and a later stoppage raised no alarm.

**Cause.** The alarm waited for the motes of each failing gateway to seal again.

**Fix.** Only gateways that are heard count. One that is not has its own alarm.

**Test.** `tests/office/test_alarms.py`.
