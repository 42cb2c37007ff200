# Recorded histories of families 3 to 8

Six families of bugs had just been mended, and the contract had changed with them. These runs tried the mends from outside, on real daemons that failed under load.
The rules were written from the contract and the manual. The product's code was read only to trace a breach.

In 22 records, with 46,970 readings, 214 flights and 342 faults, no value was wrong. While the drone's clock was right, no `complete` was false, no time lay outside its bounds, and no reading was called `fetched` that no archive had.
Six faults of the product showed. None erased a reading, but one crashed a daemon.

## What the checker gained
- **Times.** After a visit a time is true or in doubt, and the true time lies within the bounds. A sound clock has no mark, and the bounds are no wider than the visits. Without those last two, an archive that doubted everything would pass.
- **Room.** A fetched reading is in an archive, only such a one is erased while pending, and any other comes home. A full mote's status says so, and a visit makes room.
- **Alarms.** `not_sealing` and `nothing seals` are held to the sensors' own record, in both directions. `OLD ARCHIVE` is said of another team's visit, and never of the archive's own.
- **Boards.** A copied folder sends the mesh no frame, with or without `bound.toml`.
- **Faults.** `misread` makes reads of the flash give 0xFF, zeros or noise with no error, often across a boot. `outage` makes a clock jump while its mote is down.

Each new rule has a mutation. The record of seed 6433 caught all 73 mutations for which it had a client, and two more need an upgrade. [The changed rules](replaced-tests/history.md) are listed apart.

## The runs
Each was played once, but for seed 6463, which was played again after a mend. The seed fixes what is drawn, but not the processes' timing.

| seed | commit | hours | readings | sealed | flights | faults | breaches |
| --- | --- | --: | --: | --: | --: | --- | --- |
| 6401 | 4f5e69ba | 36 | 569 | 563 | 9 | 2 slide, 1 pause, 1 wipe, 1 copy, 1 kill | None. |
| 6411 | 5df99492 | 49 | 1,022 | 1,016 | 12 | 3 kill, 3 wipe, 3 cut, 3 pause, 2 blackout, 1 rollback, 1 outage, 2 clock | None. |
| 6412 | 5df99492 | 55 | 7,060 | 4,017 | 11 | 12 misread, 3 disk, 3 flaky, 1 cut | Faults 1 to 4; C16 of a full mote; B12, for the crashed daemon's 3 readings. |
| 6413 | 5df99492 | 42 | 1,029 | 1,018 | 11 | 2 kill, 1 slide, 2 move, 2 cut | None. |
| 6414 | 5df99492 | 42 | 792 | 788 | 9 | 4 misread, 3 disk, 4 pause, 1 cut, 2 kill, 1 slide | The second team never flew. |
| 6421 | e3a54356 | 55 | 1,048 | 1,030 | 11 | 17 outage, 24 clock, 8 wipe, 3 rollback, 4 kill | C16 under `OLD ARCHIVE`. |
| 6422 | e3a54356 | 68 | 1,046 | 1,044 | 10 | 3 kill, 4 pause, 1 cut, 3 upgrade, 1 clock, 3 slide | Two faults of the checker. |
| 6423 | e3a54356 | 49 | 981 | 975 | 9 | 3 slide | C16 under `OLD ARCHIVE`. |
| 6424 | e3a54356 | 36 | 649 | 644 | 7 | 4 kill, 1 slide | The load's flights stopped early, by a fault of its own. |
| 6431 | b7a3c4ba | 53 | 1,140 | 1,140 | 15 | 4 clock, 3 outage, 3 kill, 3 cut | See below. |
| 6432 | b7a3c4ba | 60 | 7,531 | 3,559 | 11 | 24 misread, 5 clock, 4 flaky, 5 cut | Fault 4; C16 of a full mote. |
| 6433 | b7a3c4ba | 44 | 939 | 929 | 8 | 7 cut | None. |
| 6441 | 64ba5f15 | 60 | 1,193 | 1,188 | 8 | 4 pause, 5 cut, 7 kill, 3 upgrade, 4 clock, 4 outage, 2 copy, 1 misread, 1 slide | Fault 6. |
| 6442 | 64ba5f15 | 42 | 749 | 747 | 14 | 2 pause, 1 kill, 2 misread, 1 flaky, 3 slide | None. |
| 6451 | ec009818 | 46 | 918 | 905 | 12 | 4 kill, 7 clock, 4 wipe, 4 outage, 2 rollback, 3 misread, 2 pause, 3 copy | None. |
| 6452 | ec009818 | 53 | 4,472 | 1,200 | 9 | 6 flaky, 1 disk, 5 slide, 3 misread | Fault 5; one hole of D34; S27 on a flash that could not be read. |
| 6461 | 97618385 | 41 | 1,039 | 1,032 | 11 | 3 kill, 6 move, 4 outage, 4 clock, 1 cut, 1 wipe, 2 copy, 1 misread | None. |
| 6462 | 97618385 | 28 | 493 | 491 | 6 | 2 misread, 1 slide | None. |
| 6463 | 97618385 | 44 | 6,158 | 2,384 | 7 | 7 misread, 1 flaky, 2 slide | Fault 5. |
| 6463 | e640cfe1 | 42 | 4,701 | 1,760 | 7 | 7 misread, 3 flaky, 2 slide | None. |
| 6471 | c320404f | 36 | 2,725 | 1,237 | 8 | 2 slide, 1 clock, 1 kill | None. |
| 6472 | c320404f | 35 | 716 | 706 | 9 | 2 slide, 1 clock, 1 rollback, 1 wipe | None. |

Their options for `python -m checks.history` were:

```text
--seed 6401 --hours 20 --faults kill,pause,clock,copy,slide,disk,wipe
--seed 6411 --eui64s --hours 36 --faults clock,outage,clock,kill,pause,cut,wipe,rollback,blackout --fault-every 1.5 --flights plain,plain,part,killed,sorties,rollcall,paused --tend
--seed 6412 --hours 40 --skew 1.2 --burst-every 8 --faults misread,misread,misread,disk,flaky,kill,cut --fault-every 1.5 --flights plain,plain,part,killed
--seed 6413 --motes 15 --quorum 10 --holders 8 --k 30 --speed 400 --hours 30 --faults slide,copy,move,kill,cut,pause --flights plain,plain,teams,copied,sorties,rollcall,killed
--seed 6414 --coprocessor --motes 6 --quorum 3 --speed 300 --hours 26 --faults slide,misread,kill,pause,cut,disk --flights plain,plain,killed,copied,teams
--seed 6421 --eui64s --hours 40 --faults clock,outage,clock,outage,clock,kill,wipe,rollback --fault-every 0.8 --at-once 5 --longest 3 --flights plain,plain,part,killed,sorties,teams
--seed 6422 --earlier FROSTLINE_0.5.0 --hours 24 --faults kill,cut,clock,misread,slide,copy
--seed 6423 --motes 15 --quorum 10 --holders 8 --k 30 --speed 400 --hours 28 --faults slide --fault-every 3 --fly-every 2.5 --flights plain,plain,teams,copied,sorties --eui64s
--seed 6424 --coprocessor --motes 6 --quorum 3 --speed 300 --hours 22 --faults slide,kill --fly-every 2.5 --flights plain,teams,killed
--seed 6431 --hours 40 --faults clock,outage,kill,cut --fault-every 3 --longest 2 --fly-every 3 --flights trusted,misled,trusted,plain,misled,misled,trusted --in-order
--seed 6432 --hours 40 --skew 1.2 --burst-every 10 --faults misread,misread,misread,flaky,cut,clock --fault-every 0.8 --at-once 4 --longest 4 --flights plain,plain,part,killed,newkey
--seed 6433 --hours 30 --faults cut --longest 1 --fault-every 5 --fly-every 3 --flights plain,teams,plain,copied,damaged,plain --in-order --tend
--seed 6441 --earlier FROSTLINE_0.5.0 --hours 24 --faults kill,cut,clock,misread,slide,copy,outage --fault-every 1.2 --longest 4
--seed 6442 --coprocessor --motes 6 --quorum 3 --speed 300 --hours 24 --faults slide,misread,misread,kill,flaky,pause --longest 4 --fly-every 3 --flights plain,teams,killed,copied,sorties --skew 1.2
--seed 6451 --eui64s --hours 30 --faults clock,outage,clock,misread,kill,wipe,rollback,copy,pause --fault-every 0.8 --at-once 4 --longest 3 --flights plain,plain,part,killed,sorties,copied,rollcall
--seed 6452 --hours 30 --skew 1.2 --burst-every 10 --faults misread,misread,flaky,disk,cut,slide --fault-every 1 --at-once 4 --longest 4 --flights plain,plain,part,killed,newkey
--seed 6461 --motes 15 --quorum 10 --holders 8 --k 30 --hours 26 --eui64s --skew 1.2 --faults clock,outage,misread,kill,wipe,copy,move,slide,cut --fault-every 1 --longest 3 --flights plain,plain,killed,sorties,copied,teams,rollcall
--seed 6462 --coprocessor --motes 6 --quorum 3 --speed 300 --hours 16 --faults slide,misread,misread,kill,disk,pause,rollback --fault-every 1.2 --longest 3 --fly-every 3 --flights plain,teams,killed,copied
--seed 6463 --hours 26 --skew 1.2 --burst-every 10 --faults misread,misread,flaky,kill,clock,slide --fault-every 1 --longest 4 --flights plain,plain,part,killed
--seed 6463 --hours 26 --skew 1.2 --burst-every 10 --faults misread,misread,flaky,kill,clock,slide --fault-every 1 --longest 4 --flights plain,plain,part,killed
--seed 6471 --hours 22 --skew 1.2 --burst-every 10 --faults slide,misread,kill,clock --in-order --fault-every 1 --longest 4 --flights plain,plain,killed,part
--seed 6472 --motes 15 --quorum 10 --holders 8 --k 30 --hours 22 --eui64s --faults slide,outage,misread,copy,clock,rollback,wipe --in-order --fault-every 1 --longest 3 --flights plain,copied,sorties,teams
```

Seed 6431 used two kinds of flight that are not in the checker. Five of its 15 flights had a confirmed clock that was wrong by 12 minutes to 5 hours.
Most rules assume a right clock, so only its values and times were judged. After each right flight, all times were true or within their bounds. After four of the wrong flights some were not, which the contract's last assumption allows.

The seasons `grounded`, `falling`, `rejoin`, `slide` and `daemons` of the black-box suite also passed with the changed rules, on commits between 5df99492 and 25ba299a.

## Faults of the product
| | what happened | cause | state |
| --: | --- | --- | --- |
| 1 | A daemon booted while its whole flash read as zeros, and crashed once reads were right again. | With no segment of pages, their size came out as -22 bytes, which the marks could not store. | Mended by 5709f456. |
| 2 | After such a boot with no crash, it went on refusing readings. | Not traced. | Mended by 5709f456. |
| 3 | A mote refused every offer of an upload for want of room, and its status listed no trouble. | The status left out the room that is kept from uploads. | Mended by cfb27ed0. |
| 4 | A source was `SILENT` for good between consecutive readings that were home. | A visit with no health report had brought them. The archive took the last report for the flight's end, and so disbelieved their stamps. | Mended by cda7b37d. |
| 5 | For three hours after a restart, a mote's status listed no trouble, though nothing sealed and a reading had waited for 15 hours. `fly` did name the stall. | Probably this: a boot tells again of seals that are newer than a pending reading, and the status takes those for new. A script with seals in order did not show it. | Mended by c320404f. Seed 6463 was played again on that code, and did not show it. |
| 6 | Three readings had an `earliest` of hour 0, though a visit at hour 32 had set their clock. The bound is true, but the manual promises the two visits. | The clock had jumped to before the survey's start, and the mote restarted before the next visit. Not traced further. | Open. |

Faults 1 to 4 each had a small script, which failed before the mend and passed after it.
Two guesses at fault 4 were wrong: that a long last visit caused it, and that it would also give a false `latest`. The bounds already used a later end of the flight, which showed the mend.

## Breaches that come from the rules
Three rules ask for more than the contract owes. They were left as they are, so these breaches will show again.

- **C16, on a mote that an upload has filled.** It was `behind` for up to 18 hours. The contract allows that of a mote which has erased a round for room, but the record cannot show an erasure, so that cause is likely and not proven.
- **C16, under `OLD ARCHIVE`.** A flight that has noticed another team's visit calls sound motes `behind`. That is the cost of the safe answer.
- **D34, a hole that is not counted.** Two lacking readings came just before a number that is a multiple of 256, with which a boot may begin. The archive cannot tell that from a restart, and named the time as a silence.

The new rule S27 first counted the time in which a mote was down as waiting. The mote cannot know that time, so the rule now counts only the hours in which its daemon ran.
It also flagged one status of a mote that could not read its flash, and that named this trouble instead.

The checker itself had four faults, all mended. A second team's flight on co-processors had never taken off, and nothing had noticed. Teams failed with under eight motes.
A death in mid-upgrade did not count as the end of a boot. And the load demanded a half-rewritten flash, which an upgrade from 0.5.0 never has.

## Not tested
- *Held* readings, which the product does not have yet.
- Newcomers that replace a pending reading's holders (family 8). Only quorums of survivors were probed during slides.
- Crystals that run fast or slow, a real-time clock, and wrong clocks on co-processors. Clocks here only jump.
- That a visit writes no more after ten years (A94), and the pages of `watch` and `report`.
- Twins, rival roll calls or keys, and a lost archive. An old key that a misread might bring back was not looked for, though keys changed in some runs with misreads.
- Real power cuts, MTD flash, MicroPython, stripes, and more than 15 motes.
