# T9: waits that did not end, and commands that stopped a live mesh

**Found by** independent tests of the clients and of the live mesh, and a check of the suspects.

| how it showed | cause | fix |
| --- | --- | --- |
| `sensor fate --timeout 2` took two minutes with a paused daemon, and exited 2 | the deadline was looked at only between requests of 60 s each. A submission ignored it, on a live mesh too | each request gets the time that is left, and two seconds at least. No reply is exit 3 for every `sensor` command |
| `reading --wait` never returned once the source was wiped | only a destroyed source ended the wait | so does a wipe, or a rollback to before the reading. Damage, a long freeze and a clock that is set back may also keep a source silent, so any wait ends after two windows |
| A mote that was killed as its freeze ended stopped a sleeping mesh | the thaw forked a new process before the death had been acted on, and nothing booted it | the pool starts no killed mote until its crash is on record |
| After `fault skew --hours 1e7` a sleeping mesh could never be resumed | its ticks fit no order to the radio, and the skew was replayed at each start | a mote's skews may add up to a million hours, in a scenario too. A mesh that has more in its log resumes with a recorded skew that undoes them |

**Tests.** `tests/device/test_timeouts.py`, `tests/live/test_waits.py`, and the last three of `tests/live/test_sleeping_radios.py`.

**Cost.** A submission with a short `--timeout` may say that the mote did not answer, where it would have after a slow write. With no daemon, `sensor fate` and `sensor status` exit 1, and no longer 2.
A reading's JSON gains `source_wiped`. Without `--timeout`, a command to a paused live mesh still waits until that goes on.
