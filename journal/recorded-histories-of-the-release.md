# Recorded histories of release 0.4.0

[The last recorded histories](recorded-histories-of-pages.md) left three faults untraced, and only four of the last eleven runs were clean. This check traced those, looked for more on fresh seeds, and was then repeated on the release.
It was made apart from the work on the vault, from [the list of promises](../checks/promises.md), which was first held against the manual again. Nine entries had drifted from it, and nine promises had no id.

## Three old faults
**Hours that were `undecodable` with every reading home.** The archive's table of missing batches named one page for hours 465 to 467. Its owner had been killed in mid-turn, nobody had logged an outcome, and its shares were nine short of full rank.
Such a page may have sealed, for all that the drone knows, until a cover reaches it. A later restart of all meant that none ever would. Three such pages of a backlog marked 137 more hours, since a page's name spans its oldest reading.
Promise 4 allows this, and those hours would otherwise be `unconfirmed`. Nothing was changed.

**A rebooted mote that was `current`, and then `behind`.** The motes' last flashes were read again, and cut off at the flight in question. No flight records that it has cleared a boot, so each must clear it anew:

| old run | why the second flight could not |
| --: | --- |
| 32 | Two of the motes that had stayed up through the boot were since rolled back, which left no quorum. The pause, which had been suspected, played no part |
| 26 | The mote missed the first page after its boot, and nothing shows that this page came after the boot |

It says too little, and costs no verdict. A clearance that is remembered would be a new rule in the proof of `current`, with no model. So this stays, as A33.

### Late seals
A busy source missed turn after turn on UDP, and never in the simulator. That had been put down to starvation, which was half of it. Daemons with no fault at all were made to log each answer, at a speed of 400 and with a quarter of the frames lost.
The median answer took 3 survey seconds, but a mote's median wait for one was 16. The wait doubled at each answer that was no longer wanted, and fell by a 32nd at each other. So any share over 4.4% pinned it at its top, and 108 of 162 such answers were to calls of the flood, which are stopped once the neighbour has joined.

Fifteen motes in one process, with that loss and a random delay on each frame, then showed it with no daemon. These are the readings of 553 that took over 90 minutes, for three seeds:

| the wait | mean delay 1 s | 2.5 s |
| --- | --- | --- |
| as it was: × 2, × 31/32 | 140, 121, 47 | 221, 131, 223 |
| only a repeated answer raises it | 3, 6, 0 | 32, 41, 122 |
| that, and × 7/8 | 0, 0, 0 | 6, 0, 8 |
| × 3/2, × 7/8, which needs no new state and was chosen | 2, 0, 0 | 6, 2, 0 |
| the same with the round's other changes, at 3a03e2a1 | 0, 0, 1 | 76, 18, 86 |

Before the mend, none was late with no delay, or with 2.5 s and 5% lost. Which of the other changes costs so much at 2.5 s was not traced. At 5 s, 56 to 313 are late. That is S11. A daemon that answers in 10 ms is that slow only at a speed of 500.

## New faults
| run | what happened | cause | now |
| --: | --- | --- | --- |
| 7 | **Two of 20,649 readings were dated 78 and 62 s before their offers** | The daemon read its clock, and later how long the offer had waited. A hold-up between the two made the time early by as much | mended by f7fdd837 |
| 5 | **A paused mote under MicroPython dated a reading 24 minutes early** | Its host used the report that had waited on the line since the pause began | mended. With only pauses, 8 of 99 were misdated without the mend, and none of 105 with it |
| 8 | **Three refusals were named nowhere** | The drone fetched refusals once for each id. So a second board that it met later was emptied and stopped without them | mended by b5f7d7e2 |
| 6 | `fly --recover` ended by advising `--recover` | A recovery that knows of no earlier one makes a key of the same count, and the random bits decide which is newer | open, as A34. A second flight succeeds |
| 8, 12 | A few pending readings were in no silence until the next flight brought them | The operator had falsely said that the mote had moved. The second board's report then accounted for the first board's time | open, under M4 |
| 10, 13 | A source was called silent between consecutive readings | Its clock had jumped | open, as A31 |

A survey of nine motes at k = 28 also could no longer have the window of 58 hours that 0.3.0 allowed it. That was mended by 9cd3e365.

## Faults of the check
- It read a stall's hour in a daemon's log as true time, though that clock had jumped.
- It took a board that the drone had stopped, as a twin, for a crash, and counted both boards' frames as one mote's.
- It held a source's silences to true time after a jump that no visit had seen, [which no archive can keep](dated-verdicts.md#a-jump-that-no-visit-has-seen). It now takes the reading's stamp there, and only there.

## The runs before the release
Unless a row says otherwise there are 15 daemons on UDP, with a quorum of 10, 8 holders, k = 30, a window of 12 hours and a speed of 400 to 600. The nth mote takes readings as n to the power of −1.2.
*Wait* is the mean time for which a daemon that woke waited for a core, in survey seconds. A result is by the rules of that time. Run 3 was void, since the earlier release was given the new one's source.

| run | seed | commit | what it has | readings | wait | result |
| --: | --: | --- | --- | --: | --: | --- |
| 1 | 8101 | 6f9c7223 | 12 holders, k = 90, 25% lost; three slides | 2,956 | 0.16 | **late** |
| 2 | 8102 | 6f9c7223 | a grid, k = 90; restarts and a rollback of all | 3,311 | 0.23 | clean |
| 4 | 8103 | 6f9c7223 | an upgrade from 0.3.0 | 1,319 | 0.35 | clean |
| 5 | 8105 | 128c9660 | co-processors, 8 motes under MicroPython | 639 | 0.25 | **two wrong times** |
| 6 | 8106 | 128c9660 | 35 faults of flashes and clocks; the archive lost three times | 1,091 | 0.19 | **A34,** and a fault of the check |
| 7 | 8107 | 128c9660 | window 720, speed 1,500, no flight for 708 hours; 17 losses of flash | 20,649 | 0.76 | **two wrong times; late** |
| 8 | 8108 | 128c9660 | six twins | 525 | 0.13 | **refusals unnamed; M4;** five late; faults of the check |
| 9 | 8109 | 2e88e5ba | archives copied, damaged and merged; a higher k; restarts in turn | 1,104 | 0.18 | clean |
| 10 | 8111 | e121882e | a grid, k = 90; 42 short faults in mid-turn | 2,534 | 0.39 | **A31** |
| 11 | 8112 | e121882e | two uploads that fill their source; a wipe of all | 6,152 | 0.52 | clean, since overload has no deadline |
| 12 | 8113 | 223fd1ed | five twins | 879 | 0.03 | **M4,** once |
| 13 | 8114 | 223fd1ed | 30 motes in three rows, speed 300; restarts of all, jumps | 2,059 | 0.06 | **A31** |
| 14 | 8115 | ae677269 | like run 1, with one slide | 1,584 | 0.24 | **late** |
| 15 | 8116 | ae677269 | a grid that loses 15%, k = 90; 30 short faults | 2,181 | 0.51 | **late** |
| 16 | 8117 | ae677269 | like run 5, with more pauses | 475 | 0.34 | clean |

Run 7 brought home every sealed reading, and confirmed no hour of the month. Too many motes had lost flash for a quorum to be unbroken up to hour 530, and only a visit can date that.
In run 11 hardly anything sealed for 14 hours of the uploads, and 2,374 of one source's readings were still pending at the end, though home. The sensor's own questions about 2,500 fates may have kept that daemon from its turns. That was not isolated.

## On the release
Thirteen runs were planned at 3a03e2a1. The machine's load was then 130 to 147 on 32 cores, much of it of a higher priority. Six ended, three were stopped, and four never began. Three short ones followed at 959168a9, the last change of the source.

| seed | commit | what it has | readings | sealed | wait | result |
| --: | --- | --- | --: | --: | --: | --- |
| 8201 | 3a03e2a1 | window 720, no flight for 704 hours; 32 faults | 16,588 | 6,019 | 3.96 | **late; D34** twice. The next flight brought every sealed reading, and 706 hours were `complete` |
| 8202 | 3a03e2a1 | restarts and rollbacks of all | 3,626 | 3,008 | 1.69 | **late; D24** 12 times |
| 8203 | 3a03e2a1 | flashes and clocks | 1,175 | 0 | 0.78 | **nothing sealed, and no flight met two motes; D29** |
| 8207 | 3a03e2a1 | an upgrade from 0.3.0 | 2,858 | 482 | 2.28 | **late; a flight hung and none landed; O15, C6, D34** |
| 8208 | 3a03e2a1 | slides, 25% lost | 3,063 | 1,005 | 0.65 | **late; a flight hung; D29; C34,** by 12 of 59. One rule could not be judged |
| 8211 | 3a03e2a1 | co-processors and MicroPython; 14 faults | 644 | 635 | 1.19 | clean |
| 8301 | 959168a9 | a grid, k = 90; restarts and rollbacks of all | 1,816 | 1,750 | 0.14 | clean |
| 8302 | 959168a9 | an upgrade from 0.3.0 | 812 | 801 | 0.13 | clean |
| 8303 | 959168a9 | flashes and clocks; two restored archives | 691 | 679 | 0.11 | **C16** once |

In none was a value or a time wrong, a `complete` false, or a sealed reading lacking from a quorum that owed it. The starved runs show little of timeliness. The other breaches were these:

| seed | what is known |
| --: | --- |
| 8202 | A rollback of all destroyed six readings. A later fault gave their source its newer flash back, so the rule took them to have been at stake all along |
| 8203, 8208 | In the D29 cases that were read, the mote had no row at all, as one that no flight has yet heard. The rule counts a mote that was called as heard. Three more were offers just before the first time that the archive knows the mote to have run |
| 8207 | Copies of the last flashes were booted later, and one flight brought home all but 32 unsealed readings, of two motes that had been rolled back. The four expiries fell before the upgrade had ended, and 0.3.0 expires by time |
| 8201, 8207 | In the D34 cases that were read, a silence lies between consecutive readings around a very slow visit, with no jump. Not traced |
| 8208 | Pending readings had not reached the probed quorum after three hours. The hung flights, each killed after 200 s, were not traced either |
| 8303 | A wiped mote was still `behind` 14 hours after its first visit. An older archive had since been restored, and had met its flash as new again. The rule does not allow for that |

Not repeated on the release: twins, merged archives, 30 motes, full flashes, and many short faults in mid-turn. No rule times a refill.
