# A117: a merge while a new key waits stops the change, and later merges make up a missed flight

**Found by** an independent test of the operator's tools, in a recorded history of real daemons.

**How it shows.** A flight with `--retire` and `--new-key` meets too few motes, so the key waits. A second team flies a routine flight, and the two archives are merged. The next good roll call leaves the old key in use, and says falsely that the archive has missed a flight. Whenever the teams then take turns, their merge says that some flight is in none of the archives. In one history with several retired motes, that withdrew three final verdicts, and left 30 hours `unconfirmed`.

**Cause.** `combined`, in `drone/merging/branches.py`, doubts the retirements if a key waits and some mote is retired in only one archive. It does so even if the archive that made the key had retired that mote first. The record then has that doubt but no missed visit, which `SurveyState._doubt` takes for the record of an earlier release. So it notes a visit of unknown time, which no merge can explain.

**Fix.** A retirement casts no doubt on a waiting key if every archive that has the key has the retirement too.

**Tests.** `tests/drone/test_merges_while_a_key_waits.py`.
