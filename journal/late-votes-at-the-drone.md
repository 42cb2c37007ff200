# What the drone makes of a late vote

## The problem
[A page may seal weeks after it was stored](late-seal.md), when the drone has long since confirmed its hour. The model gave three rules for that, D1 to D3.
But it has one bit of time, one slot for a round, and no archive. Putting the rules into the real code raised four questions that it could not ask.

## How the drone finds a loss
| option | outcome |
| --- | --- |
| The record has the position of the oldest share, as designed | An index has no positions. The record names that share's page instead |
| Any hole between that share and the record voids the vote | A torn write looks like a hole. So does old damage, for which the mote never voted. One power cut in a wait of weeks would leave a sound mote `behind` for a window |
| **The record also has a checksum of the names of the shares since** | **Chosen.** It costs 4 bytes. A vote is void only if there is a hole and the checksum differs |

## A vote is two writes
The model has one slot for a round. On flash the round's own share comes first, and the late vote record after it. A rollback can take just the record, and the share then passes for the whole vote.
So the share of a round with a list has a mark. If a break follows it before any record, the drone assumes a late vote that reached back without limit.
The drone could not simply look for a record on other motes, since all that it meets may have lost theirs.

## Times must not join two covers
Flights build on each other in two ways: by a frontier page, and by time, where one cover begins before an earlier one ends.
D2 lets a mote with a void vote count from its first visit after the hole. That visit may be weeks old, since the hole is where the share was, and not where the damage happened.
So the new cover began before the last one ended, joined it, and confirmed the lost page's hour.

| option | outcome |
| --- | --- |
| A void vote counts for nothing, as in the model | It is safe. But the mote is `current` by D2, and promise 4 then owes the window's hours |
| Begin such a cover just after the last one ends | A merge can later put another team's cover there |
| **Keep two times for the flight** | **Chosen.** Its cover begins as D2 says. It joins earlier covers only from the time that holds if no void vote counts (`joins_from_s`) |

## Erasing a backlog must cost nothing
After a wait of 19 days, the backlog's oldest pages leave the window before the next flight. Every mote erases them, so every late vote is void, and no cover could join the roll call's.
Yet that flight was offered all those shares, so nothing can be missing.

| evidence that the archive was offered the lost shares | outcome |
| --- | --- |
| A visit record lies between the hole and the vote | That visit may have been cut short, or been another team's |
| That record's time is that of a whole visit in the archive | The first motes of a route are told no time, and so write no record |
| **The drone notes, for each mote, the last page up to which it has offered all** | **Chosen** (`Devices.offered`). A hole before that page harms no verdict. The mote's standing is still judged by D2 |

The note is kept only for motes that have held an open page. It is dropped if the index has a hole between two shares, since a misread share may come back and be voted for.
A misread of the very oldest blocks looks like erasure, and is not caught so. To matter, those blocks must come back, be voted for and be lost again, on nearly all of a quorum's holders.

## Two smaller changes
- A share that could not seal in its own round no longer settles the page for a mote that has a late vote. So two flags outrank any number of motes that missed the decision.
- A missing batch with an old name used to be put down to a slow clock, and moved to the recent hours. One that sealed late now stands for its own hours only. The design said "too", but that would cost recent hours a verdict that they are owed.

## How it was checked
`tests/drone/test_late_votes.py` plays rounds on real stores, and flies the real drone. Each of the model's trails that bears on the drone is a test, and 48 drawn histories mix them with restarts, wipes, damage, and killed flights.
Nine rules were then removed one at a time, and each removal failed a test.

**Wrong guesses.** The first drawn histories took their steps wholly at random. They caught one of the nine removals, since a false verdict needs about ten steps in order. They now follow the steps of a late seal, with faults between.
And the first test of the join passed with that rule removed: no page lay between two visits, so the mote had written only one record for both.

## The checker
`frostline check` cannot see who voted for a held page, only who still has it. So it counts every mote that may have voted, and seeks a blind set among the holders that it saw. The monitor sees every flash, and counts exactly.
Two older rules dated a page by its seal, which for a listed page is weeks late, and newest first. They now date it by when it was held, and the monitor by when it was stored.
`frostline torture --aimed --backlog` stops all sealing, and aims faults at the wait, at a round that holds its page, and at a round with a list.
