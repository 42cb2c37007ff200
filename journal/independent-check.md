# An independent check of the promises

There were two black-box checks, which are now [one](one-black-box-suite.md). [The list of promises](../checks/README.md) says how it holds the vault to each.
This page has two rounds of checking, the later one first. Both were made apart from the work on the vault, and judged it from outside.

## After the promises changed

### What changed in the checks
No earlier season's limits, timing, workload or seed changed. More seasons now play at once. Five are new, all in `checks/outsider`.

| rule | change | why |
| --- | --- | --- |
| expiry, in both | **looser**: it may be late by the source's time down and set back | promise 3 now allows it |
| a flight's exit, in `outsider` | **replaced**. It was 0 exactly with a current quorum. Now it is 0 exactly with no gap since hour 0, and a current quorum must complete its window | promise 4. An earlier flight may now make up for a quorum that is not current |
| the archive, in `outsider` | **replaced**: read from an export after each flight, and held to every seal before its last flight | its table of hours is gone, and promise 4 now binds exports |
| who is on the roster, in both | a quorum *in all*; in `outsider` also the retired, and roll calls that fall or fall short | the new rule for a roll call |
| current again, in `outsider` | **looser**: not demanded of a mote that was written off within the window | it is `behind` by the promises. No earlier season met the case |
| the forgery `thin_the_holders` | it first marks every mote as heard | with 47 absent the old judge cannot fail. `mixed_and_spread` is new for that, with its own forgery |
| a reading's time, in both | stricter: a skew excuses only its own size, and only until the drone's next visit | promise 4 |

### Runs
The machine's 32 cores had a load of 20 to 60. In the last run `hosts`, whose pace is fixed, lagged by 44 survey seconds, and the other seasons by 9 at most.

| vault | what | result |
| --- | --- | --- |
| a92e57f | `outsider`, unchanged | **failed** in all six seasons, on the archive alone: the check looked for the table that is gone, and so saw no readings |
| a92e57f | `independent`, new rules | ten seasons held. `amnesia` **failed**, because it had been stopped by hand at hour 4.7 and its record was judged as whole |
| a92e57f | the five new seasons | `grounded` **failed** on findings 3 and 4. `falling` **failed** on the forgery above. The others held |
| a92e57f | `loop` again, slower | held. At the first pace its mote sent 23 frames in the hour and the simulator's 496, so it was mostly killed before it booted. It now sends 567 |
| d930dd8 | both, 14.3 minutes | `independent` held. `grounded`, now aimed at finding 2 as well, **failed** on findings 2 and 3. The other ten held |
| bdc750c | both, 10.5 minutes | no promise was breached in the 22 seasons. `winter` **failed** on a forgery, `take_back_complete`, which rounding had put just over a window after the flight before. With the forgery a minute earlier, the same eleven records all held |

### What reading the code found
Each was then reproduced in the simulator at a92e57f, but for the last two.

| | season | breach | at bdc750c |
| --- | --- | --- | --- |
| 1 | 70 motes whose clocks all run ten times too fast | Promise 2. The index of rounds filled, and 617 sealed readings of the window were on no mote | nothing is lost at b611d22, but nothing seals after hour 31 until the drone comes |
| 2 | a quorum of long-wiped motes, and three that were frozen | Promise 4. A batch from before the window made every hour `undecodable` | mended |
| 3 | one mote rolled back past a reading, and later to just after it | Promise 4. A *final* hour stayed `complete` without a sealed reading | mended: no hour is final |
| 4 | a clock jumps back, and then forward again | Promise 3. A reading expired after 24 minutes | mended |
| 5 | every member of a roster is destroyed and retired | No roll call could stand again | mended |
| 6 | a wipe, and ten hours later a short freeze | The mote stays `behind` for a window after the freeze | **open**, and listed as a limit |
| 7 | 338 hours with no flight, then all motes freeze for 12 minutes | All are `behind`, as eviction is dated at the freeze | **open** |
| 8 | flipped bits, and ten hours later a crash | The old damage makes the mote `behind` for another window | **open** for the first boot after damage that a running mote found |
| 9 | damage that takes the count of frames | Promise 6, by reading only | the whole budget is now taken as spent |
| 10 | a backlog of 46 hours seals, and then all clocks run fast | Promise 2, by reading only: eviction counts the readings sealed since a round, which may have been taken long before | not reproduced. At d930dd8, 1,000 motes at k = 800 lost none of 51,500 sealed readings in 80 hours, nor did 70 motes in three tries |

These held: 8 of 70 clocks ten times too fast for 49 hours; a rollback to hour 0 with flipped bits; and an old roster whose majority dies before the drone has seen it closed.

## The first round

The check then listed 35 promises, and checked 26. These results are for the vault at
**aefec94**. `make independent` took 6.5 minutes on 6 shared cores and **exited 1**.

No sealed reading was lost and no hour was wrongly called `complete`. Promise 7, that sealing goes on, is breached.

**Run again, unchanged, at 18a45bc, it exits 0.** What was done about each finding:

| finding | mend |
| --- | --- |
| 1, 5: poor links | links are judged against the mote's usual one, and retried faster. `ribbon` and `fog` pass. On real processes `ribbon` sealed only 98.07% in time until the tempo was mended ([tempo.md](tempo.md)) |
| 2: churn | rounds run at a measured tempo ([rounds.md](rounds.md)). Both seasons pass in the simulator; `heavy-churn` on real processes did only once the tempo was mended |
| 3: shared keys | a simulated survey's key also depends on its name and size |
| 4: `behind` after a blackout | kept, as the only safe answer ([time-and-standing.md](time-and-standing.md)), and now said in the design |
| 6: a freeze as lag | a frame that its sender held while frozen no longer counts. The 100 s still reported in `amnesia` was an alarm that a skew brought forward, which no longer counts either |
| 7: documents | filled in |

### Findings

**1. Sealing stalls on a long, lossy basin with no fault at all** (promise 7). `ribbon` is 300 motes on 3 km by 230 m,
45 hops long, whose links deliver 0.6 at best. Nobody is silent, and nobody reaches 90% of the frame budget.

| runner | late for 90 minutes | late for 3 hours | sealed in 10 hours | most frames in an hour |
| --- | --- | --- | --- | --- |
| simulator | 255 of 675 | 121 of 560 | 563 of 795 | 856 |
| simulator, at 8b97519 | 598 of 675 | 468 of 560 | 92 of 795 | 946 |
| real processes, no lag reported | 675 of 675 | 560 of 560 | **0 of 795** | 1,305 |

In the simulator nothing seals from hour 6.1 to 9.3. Mote 233's reading of 4.82 and mote 62's of 4.84 never do.

**2. Steady churn stalls sealing, with under a sixth of a quorum down** (promise 7). Every 6 minutes a new random set of
the 300 motes crashes or freezes for 5.4 minutes. A sixth of a quorum is 15.3. Only readings whose source stays up count.

| season | down at once | runner | late for 90 minutes | late for 3 hours |
| --- | --- | --- | --- | --- |
| `heavy-churn` | 14 | simulator | 268 of 453 | 130 of 233 |
| `heavy-churn` | 14 | real processes, lag up to 330 s | 401 of 453 | 213 of 233 |
| `light-churn` | 5 | simulator | 8 of 389 | 0 of 224 |

In simulated `heavy-churn` nothing seals from 10.4 to 13.4, and mote 55's reading of 1.93 never does. Of 14 backlog
readings, 10 miss their deadline. In `light-churn`, mote 185's reading of 3.79 seals at 5.99. At 8b97519, one run each:
1 or 3 motes every 6 minutes kept the promise, as did 14 every 12 or 30 minutes; 5 (58 of 389 late) and 8 (4 of 347) did not.

**3. Simulated surveys with the same seed share a master key, so one's answers pass in the other's decode** (promises 4
and 5). The check's foreign survey (150 motes, named `tiny`) and both churn seasons happen to have seed 5. Ten decodes
that were given its files returned its readings, such as `123-000003-b2a85067cd1`, as `sealed`. `threats.md` says that
another survey's files fail their tags; it also says that simulated keys come from the seed. Surveys with different keys
never mixed. The seeds are left as they were.

**4. Power cuts alone leave motes `behind`, and the drone then confirms nothing** (no breach of a promise). In `blackout`
all motes are off from 2.4 to 3.6, so none can miss a seal. At 8.9, after six more rounds have sealed, 0 of 300 are
`current`, and all 300 answers give `unconfirmed` for every hour, although every sealed reading decodes. `design.md` says
that a booted mote is behind only until a round shows that nothing sealed since its last pledge. `heavy-churn` ends with
41 of 300 `current`.

**5. Links that only just count leave no margin.** `fog` has every link at 0.52. It kept promise 7 here (longest wait 1.34 h)
and breached it at 8b97519 (31 of 677 late; offers from 7.18 sealed at 9.04).

**6. A freeze seems to be counted as lag.** `silence` reported `lag_s` 1,443 for 7.801 to 8.202, which is exactly one
freeze of six motes. Its other spells were at most 64 s. `frostline check` is documented to widen its tolerances by that figure.

**7. Documents.** `seal.md` still has the placeholders `MARGIN`, `BOUND` and `MEASURED`. The README gives neither the √n
limit nor a measured capacity.

### What held

| season | runner | motes, Q | sealed of offered | late for 90 min | late for 3 h | largest blind set | most frames |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `landslide` | processes | 360, 111 | 996 of 1,078 | 0 of 613 | 0 of 334 | 83 | 313 |
| `silence` | processes | 300, 92 | 830 of 889 | 0 of 96 | 0 of 317 | 60 | 678 |
| `amnesia` | processes | 420, 129 | 1,152 of 1,251 | 1 of 758 | 0 of 825 | 89 | 309 |
| `window` | simulator | 300, 92 | 4,450 of 4,656 | 0 of 4,102 | 0 of 4,105 | 63 | 1,262 |

These four also passed at f7a1cb7. Over all nine seasons and 44 flights:

- 1,222 quorums had full rank in every sealed batch, and 435 real decodes by a quorum returned every reading owed.
- Of 569 decodes, none hid a missing reading, and none had a wrong value but the ten of finding 3.
- Accepted readings came back in all 32,480 cases due. No wiped or rolled-back mote counted too soon (412 cases), and lone
  ones had refilled in time (30).
- Flash peaked at 65,536 bytes and frames at 1,267 in 60 minutes.
- All 35 mistakes got a one-line message, after a warning for each unusable answer file, and no traceback.
- All eight doctored records were caught.

Once, outside the command, the simulator played 3,000 motes at k = 800 and lost 40% at hour 3. All 1,910 sealed readings
decoded from every quorum tried. The largest blind set found was 636, against a quorum of 920.

### The failing seasons on later commits

Single runs of the same seasons; the whole command was not repeated.

| season | commit | runner | late for 90 minutes | late for 3 hours | |
| --- | --- | --- | --- | --- | --- |
| `ribbon` | f9853a5 | simulator | 4 of 675 | 0 of 560 | kept |
| `ribbon` | 4062180 | real processes, lag up to 18 s | 259 of 675 | 144 of 560 | **nothing seals from 5.55 to the end at 10** |
| `light-churn` | f9853a5 | simulator | 0 of 389 | 0 of 224 | kept |
| `heavy-churn` | 4062180 | simulator | 379 of 453 | 200 of 233 | **259 of 1,118 sealed** |
| `blackout` | f9853a5 | simulator | 0 of 374 | 0 of 189 | still 0 of 300 `current` at 8.9 |

The command then only simulated `ribbon` and `heavy-churn`. It now plays both on real processes too.
