# What the page and `load` say of data that is not home

Three wrong answers of 0.3.0 had one root. Each took a fact about some readings for a fact about a series or a mesh.

## Lost readings were drawn as if they had come home
**How it showed.** Cut a mote off, hand it a logger's rows, wipe it, and fly. Its chart was unbroken, since the page merged the testbed's ledger into the archive's series.
The lost values were also in the means, on the map and in the metrics.

| option | outcome |
| --- | --- |
| Show only the archive | Never false, but a rehearsal would show nothing of a mote until its first flight, and no loss at all |
| Draw all, and grey what is lost | Not built. A grey value is still a value that no real survey could have |
| Give each reading the report's fate | Chosen. Lines, colours, means, the map and the metrics are of the archive. Rings are on the motes. Crosses have no value |

A reading that is known to be elsewhere now breaks the line. Before, only a long step did, and four in a row passed for a new interval.
The map's "all sealed" meant that one reading had sealed and none was pending. A refusal or an expiry now gives "some never sealed", in the report too.

## A landslide was not trouble until a reading waited
**How it showed.** The README's landslide leaves 42 of 170 motes silent, with a quorum of 46. The page said "No sign of trouble" and "Within 47.5 hours".
It found a stoppage only among the causes of pending readings, and there were none. An archive's view had the same fault.

The stoppage is now a fact of the mesh, and leaves no time to the next flight. So the existing alert `FlightDue` fires with no new rule.
The cost: motes that were only out of a real drone's reach give the same "Now". The page says "may" there.

## A mean was whole though half its rows were lost
**How it showed.** A mote died with three of an hour's six rows pending. The mean was −1.0 for a true 2.0, and `complete`, since a verdict counts only sealed readings.

A period now needs its source's account too. The hard part is that the account goes by when the mote took a reading, and a period by when the sensor measured it.

| option, for rows with their own times | outcome |
| --- | --- |
| Doubt only the periods that a silence overlaps | False for the case above, if the rows are handed over after their hour |
| Shift the silence by the longest delay seen | Not built. The delays that are seen are those of the rows that came home, and a later file may hold any time |
| Doubt every period before a refusal or a silence | Chosen, since it is never false |

**The cost is large.** A logger's borehole has no whole period while the last flight has no report from its mote, and none from before a restart. Sensors without a clock lose only the periods that are touched.
Readings that are numbered at their source would give most of that back.

Two more of the kind were found on the way. A logger that hands over its rows in the middle of a period left that period "complete". So did a mean at a depth where some rows had no value.

## The page's updates
Each panel was replaced whole once a second. Patching it in place keeps the focus, but is not enough for a click: a row that is added above a button moves it from under the pointer.
So no update lands while a pointer is down, and a button is matched by what it does, never by its place.
For reading charts without a pointer, a table under each was weighed against a cursor. A year at 18 depths is 158,000 cells, so the cursor was chosen. No screen reader has been tried.

## Tests
`tests/watch/test_not_home.py`, `test_sources.py`, `test_flags.py`, and the last three of `test_in_a_browser.py`.
