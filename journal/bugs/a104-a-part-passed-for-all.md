# A104: a flight over a third of the motes passed for one over all

**Who found it.** An independent recorded history of real daemons.

**How it showed.** Flights met four of eleven motes, and then gave up a gap whose readings the other seven still held.

**The cause.** A real flight lists each mote that it did not hear as silent, and that list was taken for the motes that it had tried.

**The fix.** A real flight has tried all only if every mote of the roster has given it all that it holds. Dead motes leave the roster by a roll call.
Release 0.6.0 did not record which motes such a flight had met, so the first real flight of a later release opens again every gap that was given up.

**What it cost.** While a dead mote is on the roster, a gap that nothing can fill keeps failing flights. The warning says to call the roll.

**The test.** `tests/drone/test_what_a_flight_saw.py`.
