# Recorded histories of the round of pages

The round, its courier, the link layer's upkeep, the refill and the visit's sums were replaced after [the last recorded histories](recorded-histories-of-the-new-store.md), and a whole mote came to run under MicroPython.
This check was made apart from that work, from the promises and the manual. The code was read to aim faults and to trace breaches.

## What the check lacked
| lack | now |
| --- | --- |
| A fault that waited for a round struck a random mote, so it met the owner once in 15 times | ten faults find the owner or a relay in the daemons' logs, and kill, pause, cut off, wipe or roll back that one in mid-turn |
| No rule held pending readings to promise 3 | the fault `slide` leaves too few motes to seal, and probes of the survivors must give C34's 99% |
| A copied folder never ran, since its daemon refuses | the fault `twin` gives it `--moved-to`. Twins must be named, and no lone mote may be |
| No mote ran under MicroPython | `--micro` |
| Lost blocks never fell on the new stream of copies | they do |
| Starvation was told from a fault by a second run | each report has the kernel's figure of how long a daemon waited for a core |

## Every run
Unless a row says otherwise there are 15 daemons on UDP, all within reach, with a quorum of 10, 8 holders, k = 30, a window of 12 hours and a speed of 600. The nth mote takes readings as n to the power of −1.2.
In these runs the machine's load was 27 to 67 on 32 cores. *Wait* is the mean time for which a daemon that woke waited for a core, in survey seconds. A result is by the rules of that time.

| run | seed | commit | what it has | hours | readings | sealed | wait | result |
| --: | --: | --- | --- | --: | --: | --: | --: | --- |
| 1 | 6317 | f160e166 | the old round; 31 faults of flashes and clocks | 48 | 1,193 | 1,172 | | **D34** 3 times, by A31 |
| 2 | 7402 | f160e166 | 21 faults of nine kinds | 60 | 1,466 | 1,449 | | clean |
| 3 | 7403 | f160e166 | co-processors; all rolled back, the emulator killed twice | 45 | 301 | 293 | | clean |
| 4 | 7404 | f160e166 | a grid, k = 90; two restarts and a rollback of all | 49 | 3,127 | 3,064 | | clean |
| 5 | 7405 | f160e166 | an upgrade | | | | | **void:** 0.3.0 has no `--protocol` |
| 6 | 7406 | f160e166 | a grid, speed 300; 23 owners and relays struck | 37 | 949 | 932 | 0.19 | **a paused daemon died** of SIGHUP, in the second in which the shell that began the run exited |
| 7 | 7407 | f160e166 | co-processors; 19 owners and relays struck, a new key | 29 | 556 | 541 | 0.18 | **C14** twice, by the check's fault |
| 8 | 7408 | f160e166 | 12 holders; three slides | 70 | 1,536 | 1,529 | 0.29 | clean |
| 9 | 7409 | f160e166 | window 720; 15 faults, four of all motes; renewed exports | 169 | 4,446 | 4,424 | 0.20 | clean |
| 10 | 7410 | f160e166 | an upload that fills a source | 50 | 3,914 | 2,773 | 0.16 | clean, since overload has no deadline. But see below |
| 11 | 7411 | f03ac1ce | co-processors, 8 motes under MicroPython; 16 faults | 28 | 383 | 365 | 0.10 | **four deaths** |
| 12 | 7412 | f03ac1ce | two twins, speed 400 | 37 | 920 | 919 | 0.08 | **C16** 3 times, by the check's fault |
| 13 | 7413 | 171e11d8 | an upgrade from 0.3.0; 20 faults | 46 | 1,170 | 1,161 | 0.14 | clean |
| 14 | 7411 | 171e11d8 | as run 11 | | | | | **no mote started under MicroPython;** stopped |
| 15 | 7411 | f03ac1ce | as run 11, to log its tracebacks | 28 | 397 | 380 | 0.12 | **three deaths** |
| 16 | 7416 | 2be483b1 | 30 motes in three rows, quorum 20, k = 90, speed 400; four restarts of all, a split | 41 | 2,997 | 2,996 | 0.15 | clean |
| 17 | 7417 | 2be483b1 | co-processors, k = 90; all restarted, rolled back and cut off | 45 | 1,687 | 1,647 | 0.13 | clean |
| 18 | 7418 | 6793c58f | a grid, window 720, speed 1,800, no flight; 20 faults | 424 | 11,729 | 9,188 | 0.49 | **C4** 12 times, **C13, C14;** stopped |
| 19 | 7419 | 6793c58f | a grid, k = 90, window 48, speed 900; flashes fill; 30 faults | 170 | 13,195 | 12,614 | 0.45 | **C4** 75 times, **C13, C14, C16** once, **D34** |
| 20 | 7420 | 6793c58f | a grid that loses 25%, speed 400; 69 short faults, none a loss of flash | 37 | 1,015 | 1,003 | 0.13 | **C4** 5 times |
| 21 | 7421 | 6793c58f | co-processors; two sources filled, a restart of all | 35 | 5,303 | 5,301 | 0.12 | clean |
| 22 | 7411 | 73bead75 | as run 11, after the mends | 72 | 586 | 576 | 0.38 | clean |
| 23 | 7423 | 73bead75 | the grid of run 20, k = 90; 58 faults, seven of them splits | 39 | 3,134 | 2,849 | 0.31 | **C4** 70 times, **C14, D34** |
| 24 | 7424 | 73bead75 | 12 holders, k = 90, 25% lost, speed 400; 27 hours of slides | 43 | 3,074 | 700 | 0.25 | **C13, C14** |
| 25 | 7420 | 26704545 | as run 20, after the mend | 38 | 1,018 | 1,015 | 0.09 | clean |
| 26 | 7426 | 26704545 | like run 24 on co-processors, with 18 hours of slides | 30 | 1,293 | 1,277 | 0.03 | **C16** once |
| 27 | 7418 | 3e00c248 | as run 18 | | | | | stopped within a minute, to spare the machine |

On co-processors the load falls short of k, since the emulator's time comes in jumps, and a run's last hours may be such a jump.

## Faults of the vault
| runs | what happened | cause | now |
| --- | --- | --- | --- |
| 18, 19, 20, 23 | **An accepted reading turned `unknown`,** for good, on a flash that had lost nothing. It was offered to no further turn, and could have been erased untold. Over 70 did so. In the three runs that ended, a flight still brought home each whose flash was not then lost | Two turns overlapped, and both sealed an earlier reading. The store counted that one off twice, so its segment seemed to have none pending, and was skipped. Four calls on a lone mote show it | mended by 26704545 |
| 11, 15 | A visit killed motes under MicroPython, with `MemoryError` | A reply's burst of 4 KB was copied four times on its way to the line, and the heap had no such hole | mended by cfb65f5a |
| 14 | No mote could be imported under MicroPython | The board's twin of `Designs` lacked a new argument | likewise |
| 26 | A mote was `current` just after its boot, and `behind` at the next flight, with no fault between | It missed the first page after the visit. By the code, no log shows that this page came after its boot | open. It is within C16's window, and cost no verdict |
| 1, 19, 23 | A source was called silent between consecutive readings | A31. A jump of 5 hours backwards at hour 20 made hours 1 to 7 silent. One case of run 19 had no jump: a reading that was taken three minutes after its source's visit came home through other motes, and proved nothing | open. It says too little |
| 1 | After a backup was restored, every later flight warned that "the key is NOT changed", though nobody had asked for that | The warning follows `may_lack_retirements` alone, which only a change of key clears | mended |

## Late seals: starvation or not
Runs 18, 19, 23 and 24 were late chiefly in the same five minutes, in which the load rose to 67. None was played again to settle that. The evidence is:

- In run 18 each daemon then ran or waited for a core half to all of the time, and a waking waited 1.2 to 4.2 survey seconds.
- The simulator, on the grid of run 23 with its loss and its uneven load, sealed all 633 readings of the busiest source within 29 minutes. With 12 holders and a slide of 28 hours, as in run 24, none of 595 fresh readings was late, and the backlog had sealed after eight hours. Both held on `ideal` and on `board`.

It does show how the round fails where answers are slow:

- An owner closes 45 s after enough motes have reported, though a branch is still busy. So the source with the longest report misses turn after turn, and its report grows. In run 10, 41 of a full source's 66 offers of 128 readings sealed none. In run 19 a busy source missed three turns running at hour 55, before the load rose. A source now offers fewer old readings after such a miss, which does nothing for fresh ones.
- At a first boot of 15 motes within reach, each sent 550 to 2,200 frames before the first seal, against 55 an hour later on.
- At a speed of 600 or less, frames were back to normal about an hour after every restart of all, so the old round's 124 hours of that did not recur. In run 18 they stayed at 400 a mote and hour, with hardly a seal, for the 100 hours until it was stopped.

**A wrong guess:** in run 21 a full source's fresh readings seemed to wait three hours behind its backlog. But the sensor asks for fates in order, and had 2,000 to ask first. The rules go by the last `pending`, so they were not misled.

## Faults of the check
| run | fault | mend |
| --- | --- | --- |
| 7 | The last roll call named a mote that lacked the key, and the operator gave it only after the calm in which all must seal | it is given at once |
| 12 | C16 owed `current` of a mote that `fly` named as a twin | it does not, and two rules of C30 take its place |
| 19 | C16 takes it that a mote erases no undated page if its last visit was under 20 hours ago. The busiest source had erased pages of about hour 35, which only the visit of hour 66 dated, so the promise lets it be `behind` | none. The rule is stricter than the promise |

## The manual
Against 45d1ef86, the new manual had kept all seven promises. It had dropped that spending is no excuse, what a neck is, two clauses on a flash that takes no writes, that a mote which erased for room still counts, three limits of stripes, and what is left to an installer.
It also said that no command slows with the survey's age. All those are put right. [The list](../checks/promises.md) gains C41 to C44, S25, D41, D42 and X30. Its I1 gives a time for `make test`, and its O17 a use of `down`, that no page has now.

## Seed 6317
At 77ef08a3 it broke D34 twenty times, and four cases were read. All twenty are five pairs of readings in four exports, and lie in one silence of one mote, from hour 28.23 to 30.38.
That mote's clock jumped one hour ahead at 29.69. The silence runs from its last believed stamp, less that lead, to the next visit. So it is twice as long as the jump, and begins before it. A31 said less than that, and was reworded.

The replay had three cases, again of one silence. A jump of 108 s backwards at hour 17.5 lengthened a silence of hour 11.6 by 90 s. Both say too little, and neither is false.

## After the last mends
Eleven runs were repeated together at f15aa4cd, with the same options, and each that had failed is among them or is run 28. That one began earlier, at 3e00c248. The load was 46 to 78, so every deadline on UDP was played on a starved machine.

| run | as run | hours | readings | sealed | wait | result |
| --: | --: | --: | --: | --: | --: | --- |
| 28 | 18 | 783 | 21,266 | 17,451 | 0.84 | **C13, C14,** from hour 589, when the others began |
| 29 | 19 | 164 | 12,478 | 11,073 | 0.63 | **C13, C14; D29** 7 times; **D34** 329 times |
| 30 | 6 | 37 | 983 | 964 | 0.25 | clean |
| 31 | 11 | 85 | 650 | 641 | 0.47 | clean |
| 32 | 7 | 71 | 589 | 566 | 0.29 | **C16** twice |
| 33 | 24 | 45 | 3,041 | 791 | 0.28 | **C13, C14** |
| 34 | 23 | 41 | 3,152 | 2,495 | 0.33 | **C14** 6 times; **D34** 11 times |
| 35 | 20 | 40 | 1,043 | 1,038 | 0.33 | **C13,** by 7 readings |
| 36 | 12 | 39 | 929 | 923 | 0.32 | **D30, S14,** and a daemon's exit |
| 37 | 1 | 47 | 1,225 | 1,216 | 0.50 | **D34** 3 times, as in run 1 |
| 38 | 13 | 54 | 1,355 | 1,343 | 0.74 | clean |
| 39 | 26 | 66 | 1,361 | 1,354 | 0.31 | clean |

No reading turned `unknown`. In no run of this page was a value wrong, a `complete` false, or a sealed reading lacking from a quorum that owed it.
Run 28 had no flight for 708 hours. The next brought home all 16,577 readings that had sealed, and in the end the archive lacked only 13 pending ones whose sources had lost flash. It confirmed none of those hours, after two restarts of all. Hours 465 to 467, and the starved ones from 588 on, were `undecodable`, which was not traced.

| runs | what happened | cause |
| --- | --- | --- |
| 36 | **Two refusals lay in no stretch that the archive names** | The drone met the twin first, believed its `--moved-to`, and stopped the first board. That one then refused offers without counting them, and later exited, as it should. But the archive took the time up to its next visit as accounted for. Open |
| 29 | **Seven readings that were not yet home lay up to 12 minutes beyond their source's named silence** | Its clock had jumped back 12 minutes, and no visit had seen that. [Such a jump moves silences as it does stamps](dated-verdicts.md#a-jump-that-no-visit-has-seen), but the manual did not say so. Only the export before that source's next visit was wrong |
| 32 | A mote that had rebooted was `current`, and then `behind` after only a pause | Not isolated. As in run 26, it was within a window of its boot |
| 35 | Two busy sources each sealed nothing in three or four turns running | Their reports missed the close, as above, though they had only 6 to 16 readings |
| 29, 34 | D34 | The cases that were printed are of motes whose clocks jumped by five hours, which is A31. The rest were not read |

## Not tried
No run with late seals was played on an idle machine, so starvation is inferred and not proved. An upgrade was not played on co-processors, where links cannot be split either. No bench had over 30 motes, and no run merged archives.
No rule times a refill (C17), or holds C33, C35, C37 to C44, D41, D42 or X30. The two new mutations were not run on a real record.
