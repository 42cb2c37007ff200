# T11: `check` found false breaches after a recovery on a live mesh

**Found by** an independent test of the operator's tools.

**How it showed.** After `fly --recover` and one more flight, `check` said "behind though nothing befell it" of every mote. Once it also called an hour complete that the archive had as `unconfirmed`, and missed the answers of a mote that the recovery had retired.

**Cause.** The checker took that flight for a roll call. It did not know that a recovery brings a new key and vouches for nothing earlier.

**Fix.** The log already told of a recovery, in the drone's rosters. `check` now exits 2 for such a mesh and names `export` and `report`, and `report` judges no promise. Where the archive is away, `report` and `watch` count no flight up to the recovery as a cover. No other run is judged differently.

**Cost.** A recovered mesh cannot be held to the promises. A recovery usually follows a log that has lost something, so to follow its rosters and keys would not have been enough, and to excuse `behind` could hide a real breach.

**Tests.** `test_a_recovered_mesh_gets_no_verdict_but_its_archives` and `test_a_recovery_leaves_a_gap_though_the_archive_is_away`.
