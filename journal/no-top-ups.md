# After a partition, the backlog is stored again

## The problem
[A list](late-seal.md) seals a page only if nearly all of the roster has it. After a partition, a fog or a blackout, many motes lack the pages of those hours. That left two known issues.

- **S10.** The readings are sent and stored again, and wait if the flash has no room to spare.
- **S30.** A held reading that its source had erased could not be sent again, and stayed `pending` for good.

The design had *top-ups* for both: the motes that lack a page get their shares of it later, and a list then seals it. They had been left out for want of RAM. This page weighs them again, with three other ways.

## Top-ups would not end S10
A mote erases its oldest shares first, and no clock may tell it how old the readings in a share are (promise 2). So it keeps whatever it is given for a window from that moment.
Take a mote that was away for D hours, and a window of W. If those hours are to seal, the mote must store them after it is back. For the next window its flash then needs W + D hours of shares, whoever sends them, and under whichever name.
A seal needs nearly every mote, so the mote that lacks most sets the pace.

| the outage | room beyond the window, if stored again | with top-ups |
| --- | --- | --- |
| a blackout, or a small part that is cut off | D | D |
| two equal halves | D | D / 2, and more since the pages of a half are thicker |

`test_a_backlog_that_is_larger_than_the_spare_room_…` is the best case for top-ups. It parts 24 motes into halves for 40 hours, with the longest window that their flash allows, which leaves 12.0 KB to spare.
That room took 730 of the 960 readings of the backlog when they were stored again. Each half's own pages took 9.8 and 11.2 KB, which is what the other half would have needed as top-ups.
So top-ups would just have passed that test, and failed it with a partition of 43 hours. They would move the limit from about 30 hours to that there, and not at all after a blackout.

Only erasing from the middle of the log would end S10, and that needs a proof of a reading's age which the absent mote does not have. So S10 is a cost of promise 2, and the readings wait, as the promises require.

## The options for S30
| option | works for | why not |
| --- | --- | --- |
| The leader rebuilds a page from its holders' shares | up to about 300 motes, [for its RAM](late-seal.md#top-ups-are-not-built) | One page a round, so 19 days take over a week. It needs a second kind of cargo, a second page in each offer, and a code with a place for every mote. Not built |
| The same, solved in passes | any size | The matrix has 444 KB at 3,000 motes, which is more than the flash. Without it, each pass must gather all shares again. Not built |
| Sources send the page again under its old name | any size | It needs every reading of the page, and S30 is the case in which one is gone. Not built |
| The drone gives the top-ups | any size | It must have decoded the page before it meets the motes that lack it, and the archive keeps no page's bytes. Not built |
| **The drone tells the source that it has those readings** | any size | chosen |

The readings were never at risk in S30, since any flight brings them home. What was wrong is that their sensor was never told. They now end as `fetched`, like any other reading that a full source erases after a flight.
**They still never seal,** and `frostline check` still reports that as a late backlog. So S30 stays open for that part.

## The drone's word
A source with such readings says so in its report. The drone asks for their serials and pages, and tells it those that the archive has. The source writes one record among its receipts, and tells its sensor.

- The drone requires both the serials and a decoded batch of the named page. An earlier flash under the same id has the same serials with a chance of about 2⁻²², which is too high by itself.
- The record is no proof for any erasure, and the receipt stays open, so a list can still seal the readings.
- The drone usually meets a source before it has decoded those pages. It tells it when it comes back with a new roster, or at the end of the flight if the source is in reach, or else at the next flight. It never asks the pilot to go back for this.

**A wrong guess.** The test of S30 was expected to pass with this alone. It has 1,476 held readings, and wipes two of five survivors. All 506 that had been erased became `fetched`, but 837 of the others still waited: the spare room took only 133.
That part is S10.

## Fetched readings go last
The round already knew which readings the drone had fetched, and did not use it. They now rank after every fresh reading, at each relay too, and are not counted among the fresh when the next round's chances are set.
Those that can still seal in 90 minutes go before any backlog. A fetched backlog still uses the flash's spare room, since promise 7 owes it a seal.
