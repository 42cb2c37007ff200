# A105: with several teams, an hour can be falsely `complete`

**Who found it.** A review of the limits that release 0.6.0 listed. It is partly mended.

**How it showed.** One team called the roll. A second flew over motes that were written off, and called hours `complete`. A third visited the only witness of the roll call. The second team then met that witness, said `OLD ARCHIVE`, and kept its false verdicts.

**The cause.** The doubt began at the time of the mote's last visit, which was the third team's.

**The fix.** The doubt begins at the archive's own last visit to that mote, since any number of flights may lie between.

**What it cost.** After a restore, verdicts since the last visit to that mote are withdrawn until the merge, or until a flight has met all motes.

**What is left.** In two cases no mote that is met shows anything.

- The second team meets only motes that were written off, cut off and never visited. Their flashes are the same whether the others have died or have sealed under a new roster.
- A mote last visited by release 0.5.0 knows that visit only by its second, and both teams' clocks showed the same one.

Only `unconfirmed` is true in both histories. But in the history with one archive, promise 4 owes `complete` to any quorum of current motes, which is the point of a flight after a landslide. So no answer keeps both, and the promises assume one archive that the drones share. It stays an open bug, since the answer can be false.

**The tests.** `tests/drone/test_what_a_flight_saw.py`, and `tests/known/test_verdicts_of_flights.py` for what is left.
