# What may push out a page that no flight has fetched

## The problem
A page is erased for room once the mote's clock and its count of readings both show it to be older than the window ([the rule](what-may-free-room.md)). Under a load over k the count is too high, so two things are left to protect a page: the clock, and the mote's own record of its window.
[M68](bugs/m68-a-fast-clock-under-load.md) is a fault of the first, and [M67](bugs/m67-a-window-lost-in-a-rollback.md) of the second.

Below, W is the window, and F is the longest window that the flash can hold at k an hour.

## The options
| option | result |
| --- | --- |
| Let a load over k push out no unfetched page, on any mote | Two tests of release 0.6.0 failed, in seven cases. They ask for seals, or for old pages to go, under 12 or 15 times k where no drone has ever come. Nine motes at 12 times k, with a window of 12 hours, sealed nothing from hour 16 on |
| That, and keep half of the spare room for a late drone (`tried/room-for-a-late-drone.patch`) | The nine motes then sealed in all 20 hours, but only 90 to 96 readings in nine of them, where k is 100. And it only puts the stop off |
| Erase unfetched pages at no more than k an hour | On paper it does not mend M67. At 2.4 k a flash of 15 hours is full after 6, and the oldest page then goes at any rate |
| Let every mote spend its spare room as if its window were F | On paper it mends M67, but leaves a twentieth of a window for events and backlogs in every survey |
| Keep the window in the daemon's folder too | A restored card takes both back, and a bare board has no folder |
| Other motes' clocks as a witness | [It was built once, and lost](what-may-free-room.md#other-motes-clocks-built-and-not-kept). It was not built again. It cannot help when all clocks are fast, and a mote with a wrong clock among sound ones is `behind` anyway |
| The first option, but only on a mote that may have lost its window | It was the first fix of M67, and missed a flash that large shares or pending readings fill within k |
| Keep all pages for F on such a mote, whatever the load | On paper, each restart then takes the spare room of a survey whose window is near F, though flights are on time |
| **Keep for F only the pages that were stored since the restart, whatever the load** | Kept, for M67 |
| **Count a clock at the rate that the last two visits measured** | Kept, for M68. It needs no new state, and makes nothing wait that a sound clock would not |
| **Let a load over k push out no page that came after the last visit** | Kept, for M68 |

A mote may have lost its window from any boot, until the drone begins to fetch from it, by when it has been handed any longer one. Only a simulated mote is sure at its first boot.
A mote off the route becomes sure when the round tells of a visit to a mote whose window is no longer than its own ([M85](bugs/m85-an-upload-stops-seals-off-the-route.md)).

Pages that the mote stored while it was sure are exempt. If a rollback has undone a longer window, they are from before the flight that brought it, which met every mote and fetched them. If not, the mote's own window is right. So the rule touches no page that is older than the last flight, and costs nothing while flights are on time.
The age F must be proved like any other, by the clock and by the count, so a fast clock beside the rollback does no harm.

The first version made two wrong guesses. It took news of any visit to mean that earlier pages were fetched ([M80](bugs/m80-a-short-flight-freed-pages.md)), and a first boot to be the first ([M81](bugs/m81-a-first-image-again.md)).

## The drone's part
A visit gave a restored or wiped mote its longer window again, and the drone went on believing that all the others had it. Now a mote that has lost a window makes the drone forget the settings of every mote that this flight has not met.
If the flight goes on to meet them all, nothing changes. Otherwise the longer window lapses as it does for any mote that lacks it, and begins anew once all have been met. To end it at once would have shortened the window even of a flight over all motes.
After two changes of the window, a visit asks which one the mote has before it offers the newest, at the cost of one more request. `test_through_changes_of_the_survey` in `tests/drone/test_obeying_the_deadline.py` failed in all eight cases without this.
A flight that meets none of the motes that lost the window sees nothing, and the motes' own guard must do.

## What it costs
Readings wait only if the drone is late, or its news has not reached a mote, and the flash is full. One of these must hold too:

- The load has been over k since the oldest page that came after the last visit. They wait until the next flight.
- The motes have restarted since the last flight, or have had none, and large shares, pending readings or the heads of a light load have filled the flash before the count shows F. They wait until the next flight, or until it does.

It takes a flag and an integer of RAM, and up to four bytes of a register.

## What is left, and why
**M68, if the load is within k by the fast clock.** Take two histories with no flight since the pages were stored. In A, all clocks are right and the load is k. In B, all clocks and uptimes run c times too fast and the load is c times k.
Each mote gets the same readings and frames at the same times by its own clocks, so it does the same in both. Nothing that it could record differs, and the drone printed the same deadline in both, since they differ only after it has left.
In A, promise 7 owes seals for ever, so the mote must erase a page by the time that its clock calls it F old. In B that page is F / c old, which is within the window if c is over F / W.
So no rule both keeps the page in B and seals in A. The only rule that is safe in B stops every mesh whose drone is late, at its usual load and with no fault at all. Promise 2 therefore vouches against any clock only under a load within k.

**M68, before a mote has heard of any visit, or after a flight that fetched too little.** These histories also look like sound ones, under a load over k. The first option above would mend the former, and the older tests of promise 7 forbid it.
To mend the latter, a page would have to wait for a second flight, which can tell of the first one's landing. That takes the flash of two windows.

In each case the flight names the readings that it lacks, so no verdict is false. But the readings are lost, so M68 stays open, with tests in `tests/known/test_pages_under_a_wrong_age.py`.
