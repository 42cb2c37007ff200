# T11: `check` finds false breaches after a recovery on a live mesh

**Found by** an independent test of the operator's tools.

**How it showed.** After `fly --recover` and one more flight, `check` said "behind though nothing befell it" of every mote. Once it also called an hour complete that the archive had as `unconfirmed`, and missed the answers of a mote that the recovery had retired.

**Cause.** The checker takes that flight for a roll call. It does not know that a recovery brings a new key and vouches for nothing earlier.

**Open.** The run's files must tell of the recovery, and the checker's rosters, keys and verdicts must follow it. That has not been tried. To excuse `behind` alone could hide a real breach.

**Tests.** `test_a_sound_mesh_passes_its_check_after_a_recovery`, which is expected to fail.
