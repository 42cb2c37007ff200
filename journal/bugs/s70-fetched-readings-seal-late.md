# S70: readings that a flight has fetched seal late near the highest rate

## How it showed
In `frostline torture --aimed --rounds --seeds 4`, 160 motes log 3,000 records an hour, all at one instant. A roll call came 13 minutes after one such instant, and fetched the 2,180 readings that were still pending. Of those, 475 sealed after over 90 minutes, and the last after 113. No reading that was not fetched was late.

## The cause
A reading that the drone has fetched must never delay a fresh one, so `Stakes._ranked` ranks it with the old ones. Old readings take only half of the frames that fresh ones leave (`affordable`).
In that seed the next five pages had 200 to 480 readings, where pages of fresh ones had up to 820. The next hour's readings then went first. Promise 7 makes no exception for a fetched reading.

The table has one run of each on a rough reference basin, with no fault. The flight comes just after the first hour's readings, and the run ends 156 minutes after them.

| motes | k | with no flight, minutes for 99% | with the flight, readings that took over 90 minutes |
| --: | --: | --: | --: |
| 25 | 1,500 | 52 | 0 |
| 60 | 2,000 | 61 | 471 |
| 100 | 3,000 | 49 | 577 |

In the last two, over 1% had not sealed by the end.

## The fix
Those readings are now [a backlog that drains](../draining-a-backlog.md). Once half a page of old readings waits, each round starts as the last ends, and old readings take all the frames that fresh ones leave.
On three more seeds with 60 motes, no reading was late. With 100 motes, 9 of 9,000 were late on one seed of three, and none on the others.

**What it costs.** Relays spend the same frames sooner. A survey so busy that its rounds already overlap does not drain, and there old readings still take half. That case was not played.

`test_readings_that_a_flight_has_fetched_seal_in_time_near_the_highest_rate` in `tests/mote/pages/test_fetched_last.py` shows it.
