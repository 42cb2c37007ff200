# What was run, on which commit

The torture's draws and the promise checkers have changed since they were first committed (7e001c1) only for the batch's format,
stripes, hosts and larger basins ([below](#changes-made-after-a-test-failed)). The independent check has only gained two runs on real processes ([tempo.md](tempo.md)). The system's last change, **16ddda6**, only refuses a state record that no mote could write;
after it the independent check exited 0 again, and 148 of the torture's first 149 seeds were run, with 0 failures.

## Faults, at 18a45bc
| check | result |
| --- | --- |
| `make torture` | 1,000 of 1,000 seeds counted and none failed: 921,411 readings sealed, 19,350 quorums decoded, least margin 15 motes. 18 minutes on 30 busy cores |
| seeds 1 to 10 on real processes | none failed: 7,824 sealed, 186 quorums decoded |
| `make independent` | every promise that it tried is kept |
| `make fuzz` | **hung** on a flash image whose state record claimed 500,000 years, at which a float is too coarse for a timer to move. Mended in 16ddda6; the same million frames, flash images and answer files then ran clean, in 142 s on 24 cores |
| `make test`, fresh clone | 616 tests pass; 18 CPU-minutes |
| `make demo`, fresh clone, 2 cores | 262 of 262 sealed readings exact, from all 180 motes and from a corner quorum; 107 s with set-up |
| 600 real processes, k = 160, 8 hours | clean; all of 1,041 due sealed within 90 minutes |
| `scenarios/expiry.toml`: 600 motes, 60 hours | clean; all of 9,365 due sealed within 90 minutes |

Longer runs of the torture were begun at three commits before it and stopped, with no failure, when the system changed again.

## Full size, in the simulator
`frostline check` is clean on each. Energy is mJ a mote-hour. p99 is over all sealed readings, backlogs included.

| season | commit | hours | frames | mean | busiest 1% | p99 to seal, min | random | worst shape | largest blind set |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| calm | 7e0aeda | 50 | 41.8 | 69.6 | 98.6 | 59 | 45 | 747 | 818 |
| calm | 2a76c3b | 50 | 41.2 | 68.6 | 96.5 | 59 | 44 | 724 | 817 |
| calm | 791ed3b | 50 | 41.9 | 69.4 | 98.6 | 65 | 44 | 724 | 819 |
| landslide at hour 49.4, roll call at 54 | 7e0aeda | 62 | 44.8 | 71.9 | 104.2 | 331 | 55 | 752 | 830 |
| Hintereisferner, 20% loss and five faults | 7e0aeda | 52 | 66.1 | 105.0 | 186.1 | 543 | 56 | 741 | 808 |
| Baltoro | 2a76c3b | 50 | 48.9 | 89.0 | 321.9 | 61 | 43 | 802 | 831 |
| Kesselwandferner | 791ed3b | 50 | 43.2 | 72.9 | 116.4 | 65 | 43 | 759 | 823 |
| grey links | 791ed3b | 50 | 41.3 | 74.4 | 105.4 | 66 | 44 | 747 | 821 |
| a few busy motes | 791ed3b | 50 | 40.5 | 66.9 | 95.6 | 65 | 46 | 713 | 819 |
| calm, `gossip` | 791ed3b | 3 | 322 | 524 | 791 | 75 | 25 | 25 | 54 |

Promise 7 also held at 3508737 with every link losing 30% (7 hours) and 35% (4 hours), and with 135 motes failing afresh every 6 minutes
(5 hours). The calm season's worst shape is close to the aim of 750, and is not bounded by it: the bound is 906.

## A test whose expectation was changed
`test_a_roll_call_outlasts_a_kill_and_lets_sealing_resume` first expected `complete` after a kill of the whole mesh and a resume. It now
expects that before the kill, and `unconfirmed` after. Someone who wrote neither form checked the change. The first form was never
committed, so it was judged from [its description](live.md).

- **The first form was wrong.** `complete` is owed only when a quorum of `current` motes answers. After any boot a mote is `behind` until fresh
  evidence shows that it lacks nothing, which may take until the lost hours leave the window. When all boot at once there is no such
  evidence: a rollback of them all looks the same, and there `complete` could be false.
- **What is owed is still demanded.** Motes that only crashed count towards a quorum even while `behind`. The test's `frostline check` holds
  them to that: it decoded 9 quorums over the three flights, and in the last two all 60 motes were `behind`.
- **The new form was not quite as strict.** The first also demanded that verdicts recover, and the new one would pass if they never did.
  `tests/mote/test_blackout.py` now demands it, in the simulator: `complete`, then `unconfirmed`, then `complete` once the blackout has left
  the window, each from a bare quorum with every sealed reading exact. The live test now also compares the payloads. Both passed as first written.

The cost stays: after a resume, hours are `unconfirmed` for 48 survey hours. A live mesh has not been watched to the end of those.

## Changes made after a test failed
Each was judged by someone who did not write it, against the rule that a failing fault test is met by fixing the system.

**The default pace was made to wait for starved processes** (2a76c3b, b0d9cb2). *Right for the runner, but it loosened the tests' timing.*

- `frostline run` owes a pace that the machine can hold. The first one let motes stall for minutes with no row in `faults.csv`, and promise 7 then
  took them for up. Limits, seeds, faults and traffic were not touched, and a fixed pace never waits.
- But every run on processes uses that pace, so their delays fell from tens of seconds to about three, and no test took over the long ones.
- It could hide a breach, and it did soften one: the mote slowed its rounds far more than delays required. That is now mended in the mote
  ([tempo.md](tempo.md)). It also hides a mote that computes for too long, since the clock waits for that too.
- **Restored**, in a form that replays: `tests/mote/test_lateness.py` demands all seven promises under faults with waits of up to 20 s, the first
  pace's leash, and all but the seventh with waits of 2 minutes. Played once each at the first pace, `landslide`, `silence` and `amnesia` kept their
  deadlines, ledgers and budgets; their flights were not checked. **`ribbon` and `heavy-churn` still breach promise 7 at that pace.**

**The power-cut test stopped demanding two reclaims, a pledge and a roll call of the 10% chip** (0500e14). *A loosening, against the rule.* Without
them, what must survive a cut could be checked on a chip that had pledged nothing. **Restored** word for word in 4c3cb93, and it passes. The season
was also lengthened after a failure (e74eca4). That stands: it cuts the power at all the same operations, and at more.

**The outsider's check, after its first run** ([outside-audit.md](outside-audit.md)). Only the later form was committed, so the first was judged from its logs.

- *Ports: the check was wrong.* Host 2 found its UDP port busy and never started. No demand changed.
- *The reboot deadline: stricter.* It adds a way to fail, and the breach still showed in run 2.
- *Answers copied back: the check was wrong, but its replacement was weaker.* `merge` already left out, aloud, flights whose answers lay
  elsewhere, and no seal rests on a flight's files. But no merge of the disks as they really were was judged any longer. **Restored:** one now comes first.
  It must give the same ledger, faults and meters, and lack and name just the lost flights. On run 2's disks it does: 4 of 7. The season was not played again.

**Two tests of flights.** Their first forms were never committed.

- *The wrong clock: the test was wrong.* Neighbours set a clock that is 5 hours out within a second, so the drone rightly saw no error. Cut off, the
  mote can be set only by the drone, and both values are still held to a second.
- *The next flight: sound, with a gap.* The sum of rank is exact, but old codewords pulled again add no rank, and up to 158 would have passed where 55
  are needed. **Tightened** to a tenth over the rank.

**`test_blackout.py` and the live test's payloads** only add demands, and close the gap that they were written for.

**Every other edit** to tests and checkers from 77f21ab to 84c0491 was read. Two had loosened something, neither after a failure that is on record:

- 5d8b633 put a count of frames in the place of promise 7 with half of all frames lost. **Restored** word for word beside it, and it passes.
- 244e72b capped the adversary at 200 swaps, which weakened it above 3,000 motes. **Restored.** Blind sets measured at such sizes in between come
  from the weaker search. At 30,000 motes a made-up batch takes 0.09 s a swap, so a flight's deep search takes 25 CPU-minutes or more.

With one stripe, the checkers' changes for stripes demand what they did before. With several, a quorum picked by stripe need not be `complete`, as the promise
says. The torture's draws for seeds 1 to 50, with all five grounds, are byte for byte those of 77f21ab.

## Broken, and known
- **Promise 7 with every link at exactly a half, at k = 800.** The relays can carry 6 to 13 batches a round where 15 an hour are due, and
  rounds fail as frames run out. The run was stopped after two hours with most readings unsealed. At k = 160 it held. Splitting a
  round's batches over several trees would spread the frames.
- **Promise 7 under heavy churn or on poor links, when round trips take a second and at times ten.** The default pace keeps clear of that, and
  there both of the independent check's hardest seasons now pass ([tempo.md](tempo.md)).
- **Promise 6 after a wipe or rollback of a whole neighbourhood** that had just sent over half its budget. Found by reasoning; no run of the
  present code has shown it.

## Not reached
- **The simulator takes 20 to 22 s a survey hour** at 3,000 motes on an idle machine ([baseline.md](baseline.md)), where the aim is 15. A
  profile is flat: about a million receptions an hour, each touching a dozen objects.
- **A whole week** (`benchmarks/seasons.py`) has not been run and checked. Two runs, at a37ae7c and 791ed3b, were stopped at about 95 hours,
  still sealing about once an hour, in rounds of 9 to 14 minutes.
- 30,000 motes have not been run.
