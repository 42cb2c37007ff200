# M4: a flight emptied only one board under an id

**Who found it.** Independent tests of the drone and of the mote, on real daemons.

**How it showed.**
- One flight over two twins fetched only the first. The operator then erased a flash as advised, and 5 of 10 readings were lost.
- A flight that met a copy first never visited its original. A roll call with a new key then cut that off.
- A damaged copy kept its original `behind` until a window after the last flight that met it. If it restarted between flights, it never left.

**The causes.** The guess was that one cause lay behind all three. It explains the first two: a flight remembered ids, and had one special case for a copy after its original.
The third had two of its own. The drone could not tell a board that had stayed dismissed from one that had run again, so each meeting renewed the doubt, and the copy's flash replaced the original's in the record.
And only the copy's RAM knew that it had been read through once.

**The fix.**
- Each boot has a random *mark*, which a real drone asks for. A sortie empties each mark once. It passes a board that it has done with by sending it one request and repeating the opening, which only another then answers.
- An id with a twin, or of which only a copy was met, is still probed and waited for. It is excused from calls all the same.
- A visit stands for its id until another board voids it. A sound mote that restarts in mid-flight so keeps its count. The archive keeps one report for an id and a flight: the first, unless that was a copy's.
- Each dismissal has a random name in the board's settings. The archive keeps it once a dated visit has read that board through. If the name comes again, the board has cast no vote since, its visit changes nothing of the mote's standing, and damage keeps it no longer.
- A copy that is met after its original no longer takes that off the roll, and neither is named as a replaced flash. That warning advised erasing a sound one.

**What was weighed, and what failed.**
| idea | why not |
| --- | --- |
| Tell boards apart by their radios or lives | Twins may have no address, and both have ended their lives |
| By their uptimes | Two that were switched on together have the same |
| Let a board say that it "was already dismissed" | If the reply to its dismissal is lost, the repeat says so too, though it voted a moment ago |
| Leave the id out of the excused until all its boards are met | Tried. The emptied board then answers every call from its budget, and a pilot who moves on when a mote is done never does |

**The tests.** `tests/device/test_boards_in_one_flight.py` draws two or three boards, with and without addresses, twins or not, together or in turn, with visits that break off. The scripts of all three finds hold.

**What it cost.** A visit has a few more bytes in an exchange that it already had. A flight that meets a twin, or a copy without its original, waits out `--wait`.
While the emptied board stays in reach, each probe of it is followed by an opening and four repeats. `mote.toml` and the archive's record each have one more optional field.

**What is left.** Of two clones that have no addresses and do not know of each other, the second is found only if it asks, as any board does that has restarted or had no visit for an hour.
