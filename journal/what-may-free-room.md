# What evidence may free what

The rule of format 10 comes first. [A later page](unfetched-pages.md) adds two rules for a load over k. The sections from [the problem](#the-problem) on are of format 9, whose witnesses it narrows.

## No clock frees anything
Format 9 let the uptime stand beside the mote's clock. Both count one crystal, so fast daemons erased sealed shares (M33), and a fast board expired readings early (M15). The promises then changed: nothing expires.

| to give up | takes |
| --- | --- |
| a copy of another mote's share | nothing |
| the mote's own reading | [proof that it is sealed or fetched](proof-before-erasure.md), or [held](held-readings.md) |
| a page | the mote's clock, **and** the visits and the count of fresh readings |

That removed the second clock, the store's own lagging time, the test for a fast crystal, the ages of readings, and expiry.

**A clock was hiding in the count.** Each page with a fresh reading earned at least 48 bytes, which is 12 minutes at k = 800. Clocks time the rounds, so at 20 times the true rate the count showed almost nine hours for each true one.
This was found by working out why a lightly loaded mote with no flights missed no page, which an honest count cannot do. A page now earns only what its readings do.
The rest of the 48 bytes is *excused*: it does not count against the spare room, and it ages nothing. Only the sum of excused bytes is kept. A second count in each header would be exact, but needs a migration, and an error here can only make a seal late.

**So was a second count of the same readings.** Four real daemons with fast clocks and 55 killed leaders still lost 118 of 1,070 sealed readings after the uptime had gone. Their counts were right until the flash was full.
A leader then floods its page again for want of votes, and a mote with no room counted that page's readings in every flood. A page now counts once.

**Plain use stays in time.** With flights a window W apart and a share L of the load, a page can be shown to be old after min(2W, W/L). If sums take S bytes an hour at full load and heads take O, the flash needs W(S + 2O), which is greatest at half the load.
The earlier table took each page's last batch at its full width, which rounds do not store, and so looked worse than the mote is. These are the pages missed in four windows at 3,000 motes and k = 800, with the shares' real sizes (`tests/mote/test_hearsay.py`).

| window, and hours between flights | 20% load | 40% | 50% | 60% | 80% | 100% |
| --- | --: | --: | --: | --: | --: | --: |
| 720, 720 | 0 | 0 | 0 | 0 | 0 | 0 |
| 790, 790 | 0 | 0 | 0 | 0 | 0 | 0 |
| 830, 620 | 0 | 0 | 0 | 0 | 0 | 0 |
| 830, 830 | 0 | 0 | 58 | 0 | 0 | 0 |
| 720, no flight | 177 | 0 | 0 | 0 | 0 | 0 |

At 720 hours the spare room fell from 26.6 KB to 12.5 KB at half the load, and stayed above 26 KB at 1%, 20%, 80% and 100%.

| option for the last 5% | why not |
| --- | --- |
| refuse such windows | Surveys that exist have them, and small surveys would lose the month that they have now |
| date pages by the mote's clock between two visits that agree with it | A clock that is slow and then fast agrees too |
| free shares that are home | It weakens promise 2 |
| fewer rounds while room is short | It halves O, but changes the round's deadlines. It was not built |

## The problem
Three bugs pulled against each other. Fast clocks erased sealed shares of the window ([M33](bugs/m33-fast-clocks.md)). A full mote that restarted often never found anything old ([M34](bugs/m34-full-mote-restarts.md)).
And the account of spare room ran dry beside a free flash ([S20](bugs/s20-spare-room.md)). Each had its own notion of age: monotonic time, a time of the readings with `ages.txt`, and a capped sum of earnings.

## The witnesses
| witness | what it shows | how it can lie |
| --- | --- | --- |
| the mote's clock | the time for which it has run, and across an outage the hardware clock's step | It runs fast, or jumps |
| the host's uptime | the time for which it has run | Only with its crystal. A bare board has none |
| two visits | that all from before the first was so old at the second | The drone's clock was wrong, and confirmed |
| the count of fresh readings since | that many hours over k have passed | A burst |

## The rule
It was written before the code. No witness counts alone where another can be had.

| to give up | takes |
| --- | --- |
| a copy of another mote's share | nothing |
| the mote's own sealed reading | nothing, since promise 3 lets it go within the window. Its age only decides the order |
| a page | the mote's clock, **and** the uptime, or the visits and the count |
| a pending reading | the mote's clock, **and** the uptime if there is one. A bare board goes by its clock, for [the reason that stands](expiry-and-a-fast-crystal.md) |
| either, for time in which the mote was down | two visits, **and** the hardware clock |

Where that is lacking, the page is not stored, and its readings wait. The count goes on while pages are empty or find no room, so a mesh of full bare boards frees itself with no drone.

**Spare room** uses the same age. A segment of pages that is *a* old must stay for the rest of the window, in which the usual load brings `hour_bytes` an hour.
So the flash holds if the bytes since that segment, less `hour_bytes` times *a*, are within `Room.spare_bytes`, for each segment of the window. What is left is to spare. Nothing is summed, so nothing can be forgotten.

## Options that lost
These were weighed on paper.

| option | why it lost |
| --- | --- |
| a larger cap on earnings | It mends daily loggers, and neither an old upload nor a refill |
| only the count or the drone, on a daemon too | A mote off the route with half the load would store pages at half the pace once thick shares had filled it |
| the drone alone | One confirmed wrong clock would erase the window on every mote that it met |
| the clock alone after several windows | It moves the fault to a faster clock |
| notes of the uptime in a register | 128 notes do not fit, and fewer put each erasure off by hours. To hold the store's own time back to the uptime takes no notes |
| spare room by the clock, erasure by evidence | A bare board would fill its flash with pages that it may not erase |

## Other motes' clocks: built, and not kept
A round's name has its owner's time, so a bare board has a second crystal for nothing. This was tried for S20. A page was as old as the mote's clock said, less all by which the two clocks differed.
That age gave back spare room, and erased a page only once no sealed reading could go. A mote with a pending reading from before the window erased its pages first, by its own clock.

Both of S20's tests then passed, and so did the test of the order of erasure as 0.4.0 had it. It lost for three reasons.
- Its own sweep broke it. On a flash that was always full, 2 of 28 pairs of clocks erased pages of the window: a clock 1.5 or 3 times too fast, beside one that was 30 hours ahead. The two agree at the moment when one passes the other.
- In M33's history all clocks are equally fast, so they agree throughout.
- On a mote that is cut off, one fast clock erased sealed shares again. Promise 2 holds whatever any clock said.

The wrong guess was that two crystals make two witnesses.

## The drone's time at second hand
A mote that has just been visited puts that true time in its reports. Relays and the owner take the latest, and the terms carry it to all. Each mote notes it as a visit that is good to two hours.

Stale news would make pages seem old, so it has three guards. The mote tells it only in the two turns after its last, and for an hour by its own clock. Nobody passes it on into another turn. And it counts only in terms that echo the hearer's own report.
A false time erases nothing by itself, since the mote's own clock must still agree.

The witnesses now add up: the count from a page to the next visit, the drone's time from there to the last, and the count since. The larger of the count and the visits would need a flash of over two windows.
Once visits show that a daemon's time has gained four hours, its uptime no longer counts as a witness.

These are the pages that a bare board missed in five windows, at k = 800 and a page every 27 minutes. The first column is also what a mote off the route missed before, however often the drone came.

| window, and load | no flight | daily | weekly | twice a window | at three quarters | once a window |
| --- | --: | --: | --: | --: | --: | --: |
| 720 hours, 45% | 812 | 0 | 0 | 0 | 0 | 0 |
| 720 hours, 60% | 32 | 0 | 0 | 0 | 0 | 32 |
| 830 hours, 30% | 760 | 0 | 0 | 0 | 0 | 0 |
| 830 hours, 45% | 1,908 | 0 | 0 | 0 | 0 | 987 |
| 830 hours, 60% | 1,089 | 0 | 0 | 0 | 160 | 858 |

With the four kept visits half a window apart, the last row missed 118 at two flights a window. They are now a third apart.
A list of its own for such times was planned, and was needless: a true visit within those two hours takes the place of the hearsay. `tests/mote/test_hearsay.py` has all this, and 30 drawn histories of clocks on a flash that is always full.
It costs up to five bytes in each report and offer of two turns after a flight.

## What it costs
This is of all the store's mends of format 9 together, against 0.4.0.

| | 0.4.0 | now |
| --- | --: | --: |
| longest window at 3,000 motes and k = 800, hours | 830 | 830 |
| blocks written by a mote in 48 simulated hours, with 12 motes at k = 12 | 19.8 | 21.0 |
| its programs, erases and syncs | 2,737 | 3,232 |

The new tables add about 500 bytes to the RAM at its caps.

## A fast clock under a load over k
Both witnesses of a page's age are then wrong. Rounds that follow the load make such hours ordinary, so one fault was enough. A seeded test on a daemon with 15 times k lost pages of the window on all six of its seeds.

The uptime has come back, but only as a veto. A daemon adds up what its clock gains on the uptime, and every page is that much younger by the clock (`device/clock_lead.py`). The six seeds now lose nothing, and older pages still go.

| option | why it lost |
| --- | --- |
| cap the count at k an hour of uptime | With credit for quiet hours, a burst spends that credit on recent pages. Without it, daily loggers earn one hour a day |
| take the gain off the count | At ten times k the count is still ahead. It is the clock that must be put right |
| a note of the gain in each segment's header | It is exact, but changes the header. Two sums, of which the earlier spans a window, are never too low. They cost a broken clock up to a window more of flash |
| let the mote's monotonic time follow the uptime | Budgets and timers are promised by the mote's own clock |
| the times in other leaders' page names, for bare boards | It helps only where clocks differ, and a crystal must be 2,700 ppm fast to use up the two hours of margin in 720. It was not built |

## The longest window
The table above lost 58 pages at 830 hours. Nothing shows those pages to be old, so no rule can free them, and the window was simply longer than the flash can serve. A new survey may now have only a window for which W(S + 2O) fits.

| motes, k | longest window before | now |
| --- | --: | --: |
| 3,000, 800 | 830 | 786 |
| 3,000, 6,000 | 110 | 104 |
| 300, 80 | 788 | 788 |
| 100, 40 | 732 | 732 |
| 44, 12 | 703 | 650 |

To refuse such windows had been turned down, for fear that small surveys would lose their month. That was a wrong guess. It took a whole batch's padding for a cost of each page, and real pages pay only their heads twice.
Five sizes of survey miss no page at their longest window, at six loads, with flights a whole window apart (`tests/mote/test_hearsay.py`). Surveys that exist keep their windows.

## What is left
This is as of format 10.

- A bare board with a fast clock that is also offered more than k an hour can erase early, and so can a daemon whose uptime is as fast. Promise 2 excepts that.
- A survey of 0.5.0 with a window beyond the new limit can miss pages at half the load, if flights are a whole window apart.
- With no flights, a light load fills the flash in the end, and pages then wait. Its history looks just like a full load under fast clocks. The uptime is no proof of age, since it may share the crystal, and promise 8 lets nothing be erased on a gateway's word.
- A slow clock only puts erasure off. So does an outage across which the hardware clock stood still.
