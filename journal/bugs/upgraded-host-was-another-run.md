# After an upgrade, a run of hosts was "another run"

**Found by** an independent test of the operator's tools.

**How it showed.** With the same scenario, key and options, an upgraded host, the observer and `merge` all exited 2.

**Cause.** A run's keys follow from a digest of the resolved scenario, which had gained fields.

**Fix.** Those fields count only if they are set, and a test pins the digest. Release 0.2.0 had three fields fewer still. `merge` takes its digest too.

**Tests.** `test_a_scenario_has_the_digest_that_earlier_releases_gave_it`, whose digests the earlier programs computed.

**Cost.** A host with a blank disk cannot know which of two digests the others use. So a run that 0.2.0 began must be finished by it, as the refusal says.
