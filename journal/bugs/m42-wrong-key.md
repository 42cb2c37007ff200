# M42: the wrong motes said `wrong key`

**Who found it.** Independent tests under stress, and of a long life.

**How it showed.** One added mote without the new key made all its sound neighbours report `wrong key`. A mote with a sleeping radio that had missed the key reported nothing.

**The cause.** The trouble was five foreign Hellos with no true frame between them. A sound mesh is silent for longer than that takes, and a sleeping radio has no Hellos.

**The fix.** The trouble now needs that no neighbour shares the key, which the table of links already knows (`device/key_watch.py`). A neighbour stops counting after two whole silent hours, or at once if it speaks under another key.

**Wrong guesses.** The first plan was to count foreign beacons on a sleeping radio. But sound motes send them only as they search, so a stranger may hear none for days. That mote says what it knows: `cut off, or wrong key`.

**The test.** `tests/device/test_key_watch.py`.

**What it cost.** `sensor status` now exits 1 for a sleeping mote that is merely cut off, after two to three hours.
