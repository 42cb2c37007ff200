# A roll call took in added motes of which it had told nobody

**Found by** an independent test of the mends of the archive, on real daemons.

**How it showed.** The drone had the `survey.toml` from before `provision --add`, and took the added motes in as it heard them. A later recovery with that file overlooked them, as in [A18](a18-added-motes-out-of-reach.md), and an hour was `complete` without a sealed reading.

**Cause.** A flight tells the motes of the ids that it knew at its take-off, but its roll call took in any that it had heard.

**Mend.** A roll call takes in only the ids that every sortie of its flight has told of. The archive remembers the others, so the next flight tells of them and takes them in. `fly` says so.

**Test.** `test_no_mote_joins_a_roster_before_the_others_are_told_of_its_id`, in `tests/device/test_lost_records.py`.

**Cost.** With an old file, or if they are added between sorties, motes need a second roll call.
