# S84: an urgent sensor on a new mote kept a backlog from sealing

## How it showed
An independent test of the round added a mote after a landslide, whose sensor marked its readings as urgent. Two hours after the roll call most of the backlog was still pending.

## The cause
The new mote led every round. A leader can list only the held pages that it has, so its lists sealed nothing, and the sources gave up asking after three of them.

## The fix
A source's round that has a list counts as [one that went badly](../extra-rounds.md). The next 50 minutes' rounds then have scheduled leaders.

## The cost
While a backlog seals, a second urgent reading within 50 minutes waits for a scheduled round. Those come early while there are pages to list.

## The test
`test_an_urgent_sensor_that_lacks_the_held_pages_does_not_keep_them_from_sealing`, in `tests/mote/pages/test_bystanders.py`.
