# S88: seals were late after a leaky partition and a harsh landslide

**Found by** the weathers' benchmark.

**How it showed.** After a leak among 80 motes, 96.7% and 96.0% of the owed readings were in time on two seeds of three. After a landslide among 3,000 it was 50.7%. [The weathers](../weathers-of-0-6-0.md) have both. Harsh snow and a partition's long backlog were listed under the same id, and had other causes.

**The cause.** Motes that heard next to nothing led rounds, and everybody who heard them followed. That put off the sound rounds, spent the relays' frames, and left the next leader expecting too few motes.

**The fix.** A mote [ignores a leader whose last round reached far fewer motes](../who-leads.md) than its own did.

**The cost.** A few motes that come back wait for the mesh's next round, which was two minutes later on average.

**On new seeds.** With this fix alone, one leak of eight was still late, since it had drained the relays on its ridge. With the other changes of the round, eleven of eleven were in time.

**The tests.** `tests/mote/pages/test_who_leads.py` and `tests/mote/pages/test_leaky_partition.py`.
