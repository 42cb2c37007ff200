# Time alone expires nothing

## The problem
Release 0.3.0 expired a pending reading once it was a window old. It then kept that reading from the drone, and erased it an hour later.

- A mote that was cut off from a bench of 15 took 12 readings, with a window of 6 hours. The drone met it, and 7 did not come home, though they were on its flash.
- A lone mote took 350 hourly readings, and erased the first 46 with 227 KB free.
- Nine readings were `expired` at their sensor and `sealed` in the archive. That is what follows if a source misses the decision of a round that seals its reading, and can send it in no other within the window. That run was not traced.

An expiry had to be neither early nor late, whatever the clock did. That took a record for each set-back, the clock's gaps at each visit, a checksum of the log's broken links, a state every six minutes, and the daemon's `lead.txt`. Four kinds of wrong expiry stayed open all the same.

## The options
| | what it gives | why not |
| --- | --- | --- |
| Give expired readings to the drone, and change nothing else | the 7 | The 46 are still erased, and no reading can seal after its window |
| Never expire, and refuse when full | the fewest rules | A mote that stays cut off takes 960 readings and then none for good, however often the drone empties it |
| Expire only what two visits a window apart have dated | no clock at all | A mote that is visited twice a year refuses every other half year |
| Expire for room, but only what a visit has followed | nothing is lost unseen | With the longest window a mote has places for 64. One that is not visited would refuse the 65th beside an empty flash |
| **Expire the oldest for a new one, and erase it only later** | all three mended | chosen |

The three in the middle were weighed, and not built.

## The rule
[docs/design.md](../docs/design.md#making-room) has it. Lateness no longer matters, since a late expiry is only a refusal. So all that kept ages exact has gone. Against an early one, monotonic and wall time must agree: a clock that goes to and fro, and a log of two histories, advance only the first, and a jump only the second.

- The index has 961 places for 960 pending readings. With 960, the new reading pushed out the one that had just expired, and after a power cut no boot could tell its sensor.
- A batch's name has one byte for the age of its oldest reading, which could never pass 255 hours before. 255 now stands for any age, or a lost batch would leave an old hour `complete`.
- Rounds from long before the window go before the mote's own sealed readings.

## What it gives, and costs
On real daemons all 12 readings come home. All 350 are kept, in `tests/mote/test_keeping.py`, which also opens a flash that 0.3.0 wrote and finds its expired reading.

- A sensor that waits for a fate with no timeout now waits until the mesh can seal.
- The index is in RAM, so a mote still has only 960 places. A lone daemon that accepted 1,163 readings with no flight gave the drone 1,136, and had erased the rest beside free flash. That is what is left of L2.

## The uptime is a third witness
`lead.txt` was deleted with the rest, which was wrong. A clock that runs fast, or steps forward by less than a gap, moves monotonic and wall time alike. Of 16 cases that 0.3.0 passed, 7 then expired a reading within its window once room was short: a rate of 1.7, and steps of 130 to 540 s, most with restarts.

| | why not |
| --- | --- |
| Bring back `lead.txt` | It corrected ages, so it needed a record for each set-back in each store, and an account of each boot |
| Make each step a gap, by the uptime | A step across a restart still passes for a short outage, and a bench's jitter would move the mote's timers |
| Count the uptime since the daemon's start, in RAM | A full mote that restarts once a window would refuse for good |
| **Note the monotonic time at 128 steps of uptime in a window** | chosen |

The others were weighed, and not built. The oldest note is a window old, and only what was stamped before it may expire. No age is corrected, so each store needs one comparison. All 16 cases pass, and `tests/device/test_aging.py` has larger ones on both stores.

It can only be late: by a step, by another for each restart, and by a whole window after an upgrade or the loss of `ages.txt`. A full mote refuses meanwhile, and a daemon that never stays up for a step (23 minutes of a 48-hour window) expires nothing.
It guards a mote's own pending readings alone. A fast clock can still make a full flash give up others' shares early. A board with one crystal has no second clock, and that is what is left of M15's first half.

## The checks
`frostline check` and `checks/` wanted each expiry within an hour or two of the window's end. They now want the opposite: none but for an offer a window later, to a source that is short of room.
They also want every pending reading from a source that answers, of any age, and every other one while its flash has never been three quarters full.

## Refusals
A mote's count of refusals was in RAM and had no times, so six empty hours looked like quiet ones. It now keeps *spells* on flash, and tells them all at each visit, so nothing is acknowledged and a lost flight loses none.

- One first and last time for the flash's whole life would put a season in doubt for two refusals. Eight spells took the tables 33 bytes over the 64 KB, so there are four, and the nearest two are joined.
- Each refusal is synced before the reply. A sensor that insists would wear the flash out, so after 1,000 the count is saved every two minutes: 20,000 refusals then write under 8 blocks.
- A refusal after a hold-up was first dated by the waking. An independent test froze a daemon for two hours, and the hour in which that began passed for whole. Its spell now covers the hold-up.
- A logger's file that waits for room says that it will try again, and is not counted.
