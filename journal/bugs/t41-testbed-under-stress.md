# T41: a paused mote, many sensors or a full disk stopped the testbed

**Found by** an independent test under stress.

| how it showed | cause | fix |
| --- | --- | --- |
| `run` hung on a mote that was paused from outside | Only a live mesh continued such motes | That has moved to the backend, which `run` and a live mesh share |
| A live mesh died of too many open files, after sensors had retried through its pause | It accepted every waiting connection at once | It accepts only as many as leave it descriptors of its own, and the rest wait. A reading whose sensor has already hung up is dropped, since that sensor got no answer and offers it again |
| After a full disk, `status` said that the mesh was killed | The reason went into a new checkpoint, which needs a block | If that fails, it is written over a small file that each start prepares |

**What is left.** A file system that copies on write may refuse that too.

**Cost.** While a live mesh has as many clients as it can hold, its operator's commands wait behind them.

**Tests.** `tests/live/test_under_stress.py`.
