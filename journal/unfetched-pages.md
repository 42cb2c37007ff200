# What may push out a page that no flight has fetched

## The problem
A page is erased for room once the mote's clock and its count of readings both show it to be older than the window ([the rule](what-may-free-room.md)). Under a load over k the count is too high, so two things are left to protect a page: the clock, and the mote's own record of its window.
[M68](bugs/m68-a-fast-clock-under-load.md) is a fault of the first, and [M67](bugs/m67-a-window-lost-in-a-rollback.md) of the second.

Below, W is the window, and F is the longest window that the flash can hold at k an hour.

## The options
| option | result |
| --- | --- |
| Let a load over k push out no unfetched page, on any mote, until the page is F old | It was built first, and fixed both. But a flash that an overload has filled then seals nothing until a flight. `test_pending_readings_leave_room_for_pages` failed, which asks for k an hour under 12 and 30 times k with no flight. Promise 7 asks for that too |
| Erase unfetched pages at no more than k an hour | On paper it does not mend M67. At 2.4 k a flash of 15 hours is full after 6, and the oldest page then goes at any rate |
| Let every mote spend its spare room as if its window were F | On paper it mends M67, but leaves a twentieth of a window for events and backlogs in every survey |
| Keep the window in the daemon's folder too | A restored card takes both back, and a bare board has no folder |
| Other motes' clocks as a witness | [It was built once, and lost](what-may-free-room.md#other-motes-clocks-built-and-not-kept). It was not built again. It cannot help when all clocks are fast, and a mote with a wrong clock among sound ones is `behind` anyway |
| **The first option, for all pages, but only on a mote that may have lost its window** | Kept, for M67 |
| **Count a clock at the rate that the last two visits measured** | Kept, for M68. It needs no new state, and makes nothing wait that a sound clock would not |

A mote may have lost its window from any boot, until the drone begins to fetch from it, by when it has been handed any longer one. Only a simulated mote is sure at its first boot.
A mote off the route becomes sure when the round tells of a visit to a mote with the same window ([M85](bugs/m85-an-upload-stops-seals-off-the-route.md)).

Pages that had left the window while the mote was sure of it are exempt, since no later change can promise them. Without that, a restart after months over k would stop the seals at once.

The first version made two wrong guesses. It took news of any visit to mean that earlier pages were fetched ([M80](bugs/m80-a-short-flight-freed-pages.md)), and a first boot to be the first ([M81](bugs/m81-a-first-image-again.md)).

## The drone's part
A visit gave a restored or wiped mote its longer window again, and the drone went on believing that all the others had it. Now a mote that has lost a window makes the drone forget the settings of every mote that this flight has not met.
If the flight goes on to meet them all, nothing changes. Otherwise the longer window lapses as it does for any mote that lacks it, and begins anew once all have been met. To end it at once would have shortened the window even of a flight over all motes.
After two changes of the window, a visit asks which one the mote has before it offers the newest, at the cost of one more request. `test_through_changes_of_the_survey` in `tests/drone/test_obeying_the_deadline.py` failed in all eight cases without this.
A flight that meets none of the motes that lost the window sees nothing, and the motes' own guard must do.

## What it costs
Readings wait if all of these hold: no flight has come since the motes last started, the load has been over k, and it has filled their whole flash since a window before that start. They wait until the next flight, or until the oldest page is F old. A load that has always been within k never waits for this.
It takes a flag and an integer of RAM, and up to two bytes of a register.

## What is left, and why
**M68, if a clock has run fast only since the last visits.** Take two histories with no flight. In A, all clocks are right and the load is k. In B, all clocks and uptimes run c times too fast and the load is c times k.
Each mote gets the same readings and frames at the same times by its own clocks, so it does the same in both. In A, promise 7 owes seals for ever, so the mote must erase a page by the time that its clock calls it F old. In B that page is F / c old, which is within the window if c is over F / W.
So no rule both keeps the page in B and seals in A. If the load is over k by the mote's own clock, the same holds with a smaller c, since the overload has used the room between W and F. To keep that room back would take it from every event and backlog.

**M67, if the load is within k.** Large shares, or a pile of pending readings, can also fill the flash of a mote that has lost a longer window. In A the survey was never changed, the motes have restarted, and the drone is late. In B they were all restored to before the change.
The flashes and the frames are the same, and in A the mesh owes its seals.

In both cases the flight names the readings that it lacks, so no verdict is false. But the readings are lost, so both stay open, with tests in `tests/known/test_pages_under_a_wrong_age.py`.
