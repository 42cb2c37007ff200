# The round of pages, checked from outside

## The problem
[The black-box suite, the emulated devices and the upgrades](../checks/README.md) had never met the round of pages. All three were run on 9ba50722, every failure was traced, and all were repeated after the mends.
Other work kept the machine's 32 cores busy throughout, at a load of 40 to 70, and of over 600 for some minutes. That matters to whatever keeps real time.

| at 9ba50722 | result | cause |
| --- | --- | --- |
| 23 of the 27 seasons | every rule held | |
| `clocks` | nothing sealed for 6.7 hours, and 78 of 82 readings were late | [fast clocks](#a-fast-clock-took-over-the-timetable). Mended |
| `slide` | 10 of 291 were late | [replayed answers](#replayed-answers-made-every-mote-slow). Mended |
| `daemons`, `daemons-mishaps` | 17 of 1,100 offers had no reply in 2 s. All other rules held | They ran at the load of 600, when even the air's own process lagged by 2.6 to 5 s |
| upgrades | no reading lost, and one message was amiss | `fly` listed the motes that refused it as it met them, so a list that was cut short seemed to skip one. Mended |
| devices | all 114 readings came home right, but none had sealed | [Most likely too little processor](#the-emulated-devices) |

## A fast clock took over the timetable
In `clocks`, 8 of 105 motes gain three minutes every 18 seconds, in steps too small to be taken for a sleep. To each, the next turn was overdue after three minutes, so it started one, and a mote follows any higher turn.
The median mote then sent 1,377 frames an hour, and a fast owner closed each page before its branches had reported. Pending readings piled up, and those of motes that were later wiped never sealed.

| option | median mote's frames in hour 7 | seals between hours 4.9 and 8.9 |
| --- | --: | --- |
| 0.3.0's round | 62 | in every hour |
| the round as it was (real processes; the others are simulated) | 1,377 | none |
| a mote refuses a turn that comes too soon, after three such | 325 | none |
| **a mote learns from the majority that its clock is fast** | 47 | in every hour |

**The wrong guess** was that a top rate would do. It saved the budgets, but the fast motes' turns ran ahead, so they still won each turn that was let through. And motes that had refused different turns fell out of step, so a wave reached only 11 to 24.

Now each report counts the motes to which the turn came sooner than any sound clock would start it, and the terms say whether those were the majority. A mote that found that same turn timely has a fast clock.
It stands as no heir, and waits 20 periods more before it starts a turn, until one comes on time by its own clock. All fast motes learn from one turn, and a reboot costs one more. The count is left out when it is zero, so other runs' frames are as long as before.
A vote before each election would also have done, but was not built, since it costs frames in sound meshes too.

With three seeds on the ideal radio and one on the board's, none of the 82 readings was late. `tests/mote/test_fast_clock.py` has three fast motes, which started 94 turns before and may now start six.
**What is left:** a fast mote still gives up on its neighbours too soon. Of the readings of hours 4 to 8, between 0 and 3 took over 90 minutes on the ideal radio, and 14 on the board's. None of those was owed so soon by the suite's rule.

The season also broke `at_most_1500_frames`, with 4,770 frames in a true hour. Those were of the fast motes, whose budget is by their own clocks. The rule is thus stricter than the promise, and was left so.

## Replayed answers made every mote slow
Where no radio acknowledges, a mote doubled its patience at each answer that it no longer wanted, and took off a 32nd at each that it did. In `slide`, half of the motes have a fifth of their frames echoed, which is enough to hold the patience at its cap of 30 s.
[The recorded histories](recorded-histories-of-pages.md) had just found the same rule at fault, and their mend raises it by a half and lowers it by an eighth.
With that line, the median turn of hours 2 to 7.4 took 5.2 minutes and not 11.8, and one reading was late and not ten. That one is on a flash whose bits are flipped before its first turn.

## The emulated devices
The trial could no longer tell who was in a round, since the log's words had changed. It now follows the logs as they grow.

Then nothing sealed. Pages got 1 to 17 votes of 64, and children gave their parents up. The daemons had taken six minutes to start, where they once took three, since qemu did not have two whole cores.
To tell a weaker round from a slower machine, the same grid and loss were played on UDP for four hours, with all 64 daemons on one core. One run each:

| clock's speed | sealed of 96 by 0.3.0 | by the round of pages | and with the mended patience |
| --: | --: | --: | --: |
| 300 | 54 | 84 | 87 |
| 750 | 0 | 0 | 0 |

So both rounds stop when they are starved, and these runs show the new one no weaker.

## What changed in the suite
No season, limit or seed changed. A matrix of thin shares has about 900 rows of 108 columns, and all batches of a page have the same one, so each is now searched once and its ranks are remembered.
Motes with near ids have related shares wherever they stand, so two searches along the ids were added to the ten over the ground.
Even so the largest blind set found in `blackout` is 43 motes, of a quorum of 92. [The product's own adversary](adversary.md), which knows the code, is the sharper test of the bound.

## The repeat, on 3a03e2a1
Each was run once, at a load of 40 to 160. Two later commits, b4b80d03 and 959168a9, changed the source. After those only `clocks` was played again, in the simulator, and it sealed in time.

| check | result |
| --- | --- |
| `make upgrade` | No breach, with 96 readings from 0.2.0 and 240 from 0.3.0 |
| `make blackbox` | **It failed, by 2 of 587,011 cases.** The other 25 seasons passed, the three of daemons among them. No sealed reading was lost, and no value was wrong |
| `make devices` | **No result.** At speeds of 30 and 15 alike, qemu got 0.7 of its two cores, and was stopped after 25 minutes with the first flight not yet over. So this check has not passed with the round of pages |
| that trial, cut down to 16 motes with a quorum of 8 and 10 holders | Every check passed. Of 121 readings 117 sealed, and all those came home, 49 of them from motes that had died |

**In `silence`, one of 96 readings took 107 minutes,** and 1% allows none. It was taken just after a partition had healed. Every turn meanwhile sealed, and at least two of them without the reading, though its mote had offered it. Why was not traced.
It is listed under S5, and has no test of its own, since the simulator had sealed that season in time.

**In `falling`, the rule is at fault.** A flight exited 0 over an old gap, which it may once an earlier flight has called every mote and left the gap behind. The archive shows that the flight before had done so, and had landed when it was killed.
`gaps_are_said_aloud` reads only the reports of flights that were not interrupted. It has not been mended, so this false alarm can come again.
