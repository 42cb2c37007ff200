# Time, and when a mote is `current`

[docs/design.md](../docs/design.md#why-wrong-clocks-do-no-harm) and [docs/seal.md](../docs/seal.md#when-the-roster-changes) say what stands. This is the second design, and its dating of losses has since been [replaced](dating-by-visits.md). The first is in commit d994524, and lost sealed
readings while it called every hour `complete`.

## The problem, and how we knew
A thousand torture seeds had passed, since they drew small, independent faults. Fifteen seasons that stack two or three large faults on the same motes did not. They
are now tests. All had one of three causes.

| the first design | its flaw | what it cost |
| --- | --- | --- |
| a mote that had slept took the time from the first neighbour that called itself exact, and erased by age | a clock that stops or creeps does not know it | 787 of 979 sealed readings, from one creeping clock |
| each round had a serial number, and a mote was `current` if the next followed its own | the proof needed the motes that vouched to overlap every seal. It ignored changes of roster, and after any round all called themselves steady again | 551 missing under `complete` |
| blank flash and a clock at zero meant deployment | a spare looks the same | 182 of 182 |

## Time
| option | the fault that decides |
| --- | --- |
| the neighbours' median | a patch that jumps together agrees with itself, and promise 4 lets no other clock add to a reading's error |
| one shared logical clock, for scheduling only | a creeping mote drags it on, and its neighbours then refuse the true round's invitation as too old |
| a Lamport counter on invitations | halves that heal ignore each other's rounds until the counters meet |
| **no shared time** | replays must be told by name, which takes a table of 40 rounds besides those on flash |

These were settled on paper against the faults. The losers were not built.

Dating a loss took three tries, also on paper.

1. *Count back from the drone's time.* A clock that creeps makes the loss look older than it is.
2. *Take the later of that and the clock's own reading.* Safe against either fault, but not against a clock that is set back during a wipe and creeps afterwards.
3. **Believe a date only where two accounts agree,** and otherwise take the visit's. It fails only if the two errors are equal, and that season cannot be told from a sound one.

The price is that a mote with a wrong clock stays `behind` up to a round or a flight longer than the promise's wording allows. The two demands cannot both be met: a spare that boots at hour
40 reading 0 and runs true looks the same as one that boots at hour 45 and creeps five hours ahead. Safety was put first.

**A wrong guess.** Neighbours' Hellos were at first taken as second accounts too. A random test of the clock failed at once: a stale claim agrees with a crept clock by chance, and replays supply
any number of those. Only the root of a round that has proved live counts now, and Hellos carry no time.

**Another.** A mote that rebooted every 20 minutes reported an expiry 10 hours late, because the time that it lived was saved only with its frames. With readings pending it is now saved every 6 minutes. That was at first spared in a
mote's first life and a reading's first hour, and two aimed seeds then reported an expiry an hour late.

**A third.** A pending reading's own stamp was trusted for its age once the drone had found the clock right. The independent check set a clock back, took a reading, and
put the clock right again, and the reading expired at 24 minutes old. Expiry now goes by the same dating as everything else, and a field of the state went with it.

## Erasure
The first rule was that a full flash keeps a window's worth of *bytes*. The independent check ran every clock ten times fast. Rounds came ten times as often and nearly empty, the index of
320 rounds filled at hour 31 with the flash a quarter full, and 617 sealed readings of the window were on no mote. Bytes were the wrong measure.

| a round may be evicted when | verdict |
| --- | --- |
| it is old by lived time | loses data to a fast clock |
| the drone has dated it old | rests on no clock, but at k = 800 sealing would stop some 40 hours after the last flight |
| **that, or it is old by lived time and a window's worth of readings has sealed since** | sealing stops only when the traffic is light and no drone comes for some 310 rounds |

Readings count from when they were taken, by their round's reach, or a backlog would make the rounds before it look old.

## Standing
| option | verdict |
| --- | --- |
| `behind` for a window after every boot | safe, but every power blip would cost two days of `complete` |
| mend the serial numbers | two rounds can share a number once motes are rolled back along different branches. Closing that takes an epoch on every census, or a further phase |
| the drone vouches, by comparing catalogues with a current quorum's | simple, and free in the mesh. But it needs a quorum that has not booted since the last flight, which rolling resets never leave |
| **each plan names the round before, and a quorum of witnesses confirms it** | no numbers to repeat, and it works within the hour |

Witnesses were first to be counted in the census. A branch that stalls can hold such a count while another round seals and a mote is rolled back, so they are counted in the pledge.

Work on the model showed that one mote rolled back to before a roll call could be vouched for by a round of the old roster, while the new one sealed elsewhere. That is within what safety assumes, but promise 7
does not ask for it, so it was closed: adopting a newer roster brings the doubt back. That memory was first kept in RAM alone, on an argument that the next vouching would cover a crash. Spin broke
the argument with a pledge made as a guest, and it is now on flash.

A refill used to give up after two passes that brought nothing, even if nobody had answered. One seed of each torture found a mote that had been cut off through both. Only a pass that
reaches the end of a donor's list counts now, and the retries ask four donors.

**Not mended.** After a root dies, news of each mote that becomes whole sets off passes all round it. The test of this allows 4,000 requests among 400 motes, and its season takes 3,177. Letting idle motes wait
longer for a verdict gave that season another course, with 5,005, and the test failed.

| tried | requests in the test's season | in other seeds |
| --- | --: | --- |
| ask the neighbour with the news first | 4,512 | 3,050 to 5,732 |
| that, and stay with a whole donor (commit 621d8ec) | 1,040 | 2,763 to 3,168, but torture seed 26 left a mote unfilled |
| **idle motes wait no longer than before** | 3,177 | 3,133 to 4,102 |

So the test passes again on its old course, and one other seed in seven is over its limit. The cost is real, and a donor can probably be wrong about being whole.

Copies from neighbours still do not make a mote count, since they add no rank. Damage is dated by the round that was lost and not by when it was found, as a scrub can come 100 minutes late.

## Ids, tokens and the frame budget
| | before | now | cost |
| --- | --- | --- | --- |
| a reading's salt | 12 random bits | 36 bits: from 0 in a mote's first life, random after any boot | 53 readings in a batch for 55. The three bytes are sent only in batches with a rebooted source |
| a token | 20 bits | 34 bits after any boot | two bytes in five frames a round, at rebooted motes |
| frames before a crash | half the budget assumed, and the neighbours asked | reserved on flash before they go, 2 to 64 at a time | a write for each 64 frames |

A counter on flash would be cheaper than a random salt, but a rollback brings it back. The longer reading no longer let a window fit at k = 1,199 over GF(65,536), so such surveys get stripes from k = 1,001.

## Holders that do not hold it
The aimed torture found seals on 38 holders. Row 0 of the outer code was (1, 0, 0, …), so the motes due it had no weight on most readings, and any random mix has a zero once in 256.

| option | cost |
| --- | --- |
| always draw the stored mix until it has no zero | the bound rises from 906 to 912 at full size, which takes a smaller share and more flow |
| always ask for ten more holders | small rosters stop sealing where promise 7 is owed |
| **the first for narrow batches, the second for wide ones** | none at full size |

**What failed.** The slightly larger bound took a symbol from batches of two or three, and `grounded` then lost 421 readings to a full flash. A batch's width was being chosen for all the motes deployed,
though the case that limits it has two thirds of a quorum silent. It is now chosen for those who then attend.

## The roster
A version number alone leaves a wiped mote unable to know whether it is a member, so a wiped quarter would be silent until the next
flight. The roster is therefore a bitmap that neighbours pass on: 375 bytes at 3,000 motes.
