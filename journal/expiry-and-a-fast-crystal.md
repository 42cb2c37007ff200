# Expiry and a fast crystal

## The problem
A source whose flash is full of pending readings gives up the oldest for a new one, if that is from before the window. Only its own clock says so. If its one crystal runs fast, a reading expires within its window (M15).

## The contract cannot be kept
Take a mote that hears nobody, with a window of 48 hours and a full flash. In one history its clock is right, and a reading comes at hour 51. In the other it runs 1.7 times as fast, and the reading comes at hour 30.
The mote gets the same calls with the same clock readings, so it does the same in both. Promise 3 orders the erasure in the first, where a mesh that cannot seal must still log, and forbids it in the second.

In both histories the flash has room for one reading fewer than were offered. So whatever the mote does, readings are given up for want of room, and aloud. The fault decides only whether they are the oldest or the newest.

## Options
| option | why it lost, or won |
| --- | --- |
| never expire, and refuse | It is never early. But take a basin that has split for good, with right clocks and a route that meets a quorum. The drone brings every pending reading home from the shares, and a source off the route is never told. After about 2,800 readings it would refuse all later ones, which today come home |
| expire only what the drone or other motes have a copy of | A lone mote then stops logging where it now keeps the newest. It loses as many readings, and the notice is still early in a mesh |
| wait for twice the window | It moves the fault to a crystal twice as fast, and makes every right clock refuse |
| learn the crystal's rate from two visits | It helps only a mote that the drone has met twice, and that then takes 2,800 readings which do not seal before it comes again. It saves no reading |
| **the mote's clock, and on a daemon the uptime too** | On a daemon no step of a clock, restart or rollback expires a reading early. Only a crystal that gains over two hours in a window does, which is 0.3% of a month, where a watch crystal is good to 0.02% |

These were weighed on paper. The test of the fast crystal stays an expected failure.

## The same holds for pages
[Earnings](month-store.md#when-may-a-page-be-erased) keep a flash from filling within a window, whatever its clock says. But a round whose root dies leaves a page that may have sealed, and no mote can refuse or drop it.
Any number of those can come, so they can fill any flash. A mote with a right clock must then erase its oldest page after a window, or sealing stops for good off the drone's route. One with a fast crystal does so early.
A sealed reading is lost only if that befalls enough motes at once to leave a quorum short.

## Two early expiries that could be mended
The old store's tests found both when they were ported. Monotonic time counts an outage of under twelve minutes, so a clock that went to and fro across reboots aged readings by three hours.
And registers that were copied from another history put it 30 hours ahead.

The old store wrote a record for each such set-back. Now the readings' stream has a time of its own, which stands still while the mote is down, and is saved with the stamp of that stream's newest segment.
A boot that finds another stamp there starts from that stamp. Each boot may put an expiry off by the eight minutes between two saves.
