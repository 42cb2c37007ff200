# L3: motes off the drone's route filled up, and sealing stopped

**How it showed.** Nine simulated motes, k = 28, one reading an hour, and a daily flight over four of them. Nothing sealed after hour 1,549, with no fault.

**The cause.** A mote erases no round on its clock alone. It needs its own visits, or a tally of a window's readings at k an hour. A round costs the same however few readings it has, so under a light load the flash filled first.
A neighbour's word freed only rounds from before a boot, was asked for only after a missed round, and was not passed on.

| option | |
| --- | --- |
| Erase by the clock when the flash is full | Clocks that all run fast make more rounds an hour, and would erase the window. Promise 2 forbids that. Not built |
| Carry the word in every round | It costs each report and decision 7 bytes or more, for something that is needed once in weeks. Not built |
| **Drop the two limits on a neighbour's word, and ask when it is needed** | chosen |

**The fix.** A mote asks once an hour while rounds that only its clock calls old take over a quarter as much as the room that is left. So it starts with most of its flash free, and the word has days to cross the mesh.
The word is a round's name, so it rests on the order of rounds, and each mote that takes it or passes it on must agree by its own clock. A mote also names the last round that it has evicted, since in a long window an old round leaves the index at once.

| simulated, seed 1 | hours | sealed | frames a mote-hour |
| --- | --: | --: | --: |
| the case above | 1,700 | 1,696 of 1,696 | 5.5 |
| the same, with flights over all nine | 1,700 | 1,696 of 1,696 | 5.6 |
| nine in a row, 12 readings an hour | 400 | 4,752 of 4,752 | 17.8 |
| nine in a row, a window of 180 hours, flights 170 hours apart, without the evicted round's name | 2,600 | 2,596 of 2,596 | 9.3 |
| the same, with it | 2,600 | 2,596 of 2,596 | 8.3 |

So the evicted round's name was not shown to be needed in a season. It saves asking in vain, and a test of two motes shows that without it no word passes.

**The tests.** `tests/mote/test_keeping.py`.

**What it costs.** With a light load and no flight at all, a mote asks its neighbours in vain every hour from some weeks on. Its flash still fills in the end, which promise 7 allows.
