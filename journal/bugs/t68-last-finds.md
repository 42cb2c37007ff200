# T68: plain titles get a file refused, and other late finds

**Found by** independent tests of the core and of the last mends.

| id | how it showed | cause | state |
| --- | --- | --- | --- |
| T68 | `Borehole depth,20,m` and the like get a file refused | c6cd3748 takes the title for a rival row of depths, or a second unit | Open, and no mend was tried. `tests/known/test_refused_titles.py` |
| T62 | A site's `Soil depth (cm)` made 5 m into 0.05 m | c6cd3748 let `soil` state the sensors' unit | Undone, so such titles ask again. `tests/inputs/test_titles.py` |
| M35 | A kept block that once read as blank lost 45 readings | 71be96b7 took that for a replaced flash | Undone, so `unread.img` outlasts such a flash again. `tests/upgrade/test_misreads.py` |
| A83 | An older backup and then a whole copy leave a cut archive `OLD ARCHIVE` | Since aedb508b the first merge keeps no head by which to know the copy | Open, with no attempt and no test. The mend stays, since it ended a false `complete` |
| A45 | Lost readings are named `MISSING` two hours early | `drone/sources.py` places holes by their stamps, without the clock's jumps | Open, with no attempt and no test |
| M35 | `sensor status` of a full mote exits 0 | It has no such trouble, and prints the room for pages | Open, with no attempt and no test |
