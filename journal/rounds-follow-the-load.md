# Rounds that follow the load

## The problem
Sensors speed up before a slope fails. A site of 25 motes that logs 28 bytes every ten minutes is sized for k = 150. When 17 of them go to each minute it is offered 1,068 an hour.
Its rounds still came every 27 minutes, or every 16 after one that left readings behind, and a page held 150 readings. So it sealed about 530 an hour. When 40% were buried after four hours, the oldest row that was lost was 230 to 237 minutes old.
The motes had used two thirds of their frames at most, and their flash was nearly empty.

`python -m benchmarks.paces event:25 event-early:25 quiet:25` plays these cases on the board, on rough ground, and checks each run. `benchmarks.landslide_on_daemons` plays the first on real daemons.

## The rule
**A leader closes a page whenever the usual page's readings have gathered** (`mote/pages/pace.py`). At seven times k the period is a seventh of the usual one.
A page then has as many readings as ever, so each reading costs the same frames and the same flash for heads. The store's accounts, which count readings, need no change.

| part | what it is | why |
| --- | --- | --- |
| beginning | a turn is offered over twice k, and the quartiles of its readings' ages are two minutes apart | loggers that all read on the hour give twice k in one turn too, and an upload gives more. Neither goes on |
| going on | while a turn is offered over 1.5 k | with no margin, chance would keep a site at k at a slightly short period for ever |
| ending | the period grows by half in each turn | a short turn may fall between two readings of every logger |
| the floor | two crossings: 160 s for 25 motes, and 9 minutes for 3,000 | a turn costs the mean mote about 20 frames, and a relay twice that |
| frames | if a relay can afford under two such pages, pages are filled instead. If it cannot afford half of one, the period grows | a full page takes the fewest frames for each reading |
| flash | turns come sooner only while over half of the spare flash is left | the window's room is no part of the spare, and a landslide needs thick shares next |

The period travels in the forecast, and costs no byte while it is the usual one. A wave announces one and a half times the last, so a leader that dies in an event costs minutes and not the usual period.

**The first half hour.** A leader learns of an event only at its next turn, up to 27 minutes on. So a source [starts a turn](urgent-readings.md) once it has twice as many readings as its recent turns took, and four more, over at least two minutes. In this event that is after 11 minutes.

**If it cannot keep up.** A turn that leaves over an hour of k behind was already marked as overloaded, so that the newest readings go first. Each mote now remembers that. `sensor status` says so for an hour, and `fly` for a window. A reboot forgets it.

## What each part gains
Minutes are the longest that any reading of the event waited for its seal, which bounds what a burial at any instant can cost. Seeds 1 to 4 were tuned on.

| | sealed an hour | minutes | most frames in an hour |
| --- | --: | --: | --: |
| before | 516 | 227 and more | 905 |
| the rule alone, with every reading still 80 bytes on its way up, and 150 to a page | 990 to 1,050 | 22 to 44, for 99% | 1,201 |
| and readings at their true length | 1,046 to 1,060 | 12, and 29 on one seed | 1,052 |

The 29 minutes were a turn after rivals, which is told below. Twelve are the event's first readings, and the median is three.

## Results
These seeds were not tuned on. `frostline check` passed in every run.

| case | seeds | oldest row lost, minutes | before |
| --- | --- | --: | --: |
| buried after four hours, the leader among them | 11 to 14 | 0.2 to 3.2 | 230 to 237 |
| buried in the event's first hour | 11 to 16 | 0.8 to 2.4 | |
| real daemons on UDP at 40 times the speed, with the leader buried | one run | 3.0 | |

Quiet sites pay nothing. At 150 readings an hour, three seeds had 2.2 to 2.3 rounds an hour before and after. The mean mote's radio took 57, 58 and 61 mJ an hour before, and 53, 53 and 57 after, which is the gain of the shorter readings. Both were measured before links chose their channels.


## What failed
- **Sixteen minutes as soon as a relay had under half a page to spare.** That was the first rule for frames. A page of this event is a sixth of a full one, so the mesh slowed down with 400 frames unused, fell behind, and never caught up.
- **Counting new readings by the reports alone.** A source counts a reading as new in the first wave that it offers it to. When two sources started rival turns, the one that won saw too few, and the next came after 27 minutes. The ages in the page now count too.
- **Using all the spare flash.** Nine motes that were offered twelve times their k for 20 hours then sealed 44 in their worst hour, where k is 100. With half it was 89. The rest was an older fault: sources that are short of room refuse new readings, yet the chance for old ones still left room in the page for new ones. Both are mended, and the worst hour has 100.
- **A period that fits the budget's window.** Frames count for 65 minutes, so at 27 minutes three turns share one budget and a fifth of it goes unused. At 22 minutes a loaded neck should seal a fifth more. On six seeds it sealed 329 an hour and not 313, and one seed fell from 316 to 258. That was not kept.

## Left open
- A load between 1 and 2 times k changes nothing but the old hurry after a full page.
- A survey whose flash has nothing to spare gets no extra round, and is told only once it falls behind.
