# A second hunt for breaches of safety

It was made apart from the work on the vault, and began from commit 2d29426. [The first](verification.md) found four breaches. This one found eight, most of them through clocks.
The mends and the stricter checker have since been [reviewed](replaced-tests/README.md#clocks-fading-and-the-radio-that-sleeps).

## What is promised
[The suite's list](../checks/README.md) is the longer one. These are the claims that were held against the code here.

| promise | claim |
| --- | --- |
| 1 | A seal is durable, and rests on a count in which nobody is counted twice, whatever is grafted, replayed or rebooted |
| 2 | Any quorum of motes that count decodes the window, whatever any clock said. Only the oldest data is erased, and only for room |
| 3 | An accepted reading has one fate. It expires no sooner than a window after it was taken |
| 4 | `complete` hides nothing. An hour stays `complete` under timely flights with a current quorum |
| 5 | A mote that was wiped, rolled back or given a wrong clock does not count until it has caught up, and spoils no verdict |
| 6 | 1,500 frames and 72 s in any hour of a mote's own clock, however often it reboots |
| upkeep | Adding, retiring, a new key and a roll call that is cut short break none of these |

## What was found
Each has a test that fails on the old source. Most are in `tests/mote/test_set_back.py`.

| | promise | breach | mend |
| --- | --- | --- | --- |
| 1 | 2, 4, 5 | A wiped mote's clock restarted at zero and crept until it was right. It dated the wipe before the drone's last visit, and was `current` too soon. **Aimed seed 82015 drew this by chance.** A season of 90 motes called hours `complete` without 97 sealed readings | The drone keeps the time of each mote's last visit, and `TimeSync` tells it. A count that puts the boot before it is not believed |
| 2 | 2, 4, 5 | The same, with the clock set back *after* the boot. The mote saw that, and threw its earlier estimate away. The documents owned only to a set-back while the mote is down | The mote keeps the set-back on flash until the next visit, and believes no count that makes it up. Nor does it believe a root against its own later reading |
| 3 | 6 | A clock that went 200 s forward and back every 2 s renewed the budget: 4,040 frames and 136 s in an hour on the cc2420. Monotonic time counted each step forward, and none back | A set-back makes the frames count for as much longer: 1,480 frames and 55 s |
| 4 | 3 | The same clock expired a reading after 7 minutes, with a window of 6 hours | A new record makes pending readings younger by the set-back |
| 5 | 6 | A mote that rebooted every 9 minutes on a flash that took no writes sent 3,099 frames in about an hour. The first hunt had only written this down | A boot tries a write. If none succeeds, the budget counts as spent. `test_budgets.py` |
| 6 | 1, 3 | An expiry failed to sync and was not told. The reading then sealed, and after a boot was told as expired | The later record stands. `test_source.py` |
| 7 | 4, 5 | One mote that had slept in a round ended a flight's cover hours early. The next timely flight then left a gap | Such a mote is left out of the cover if the others make a quorum. `test_incremental.py`, with made-up motes |
| 8 | 4 | A mote whose clock had stood still in a round told the drone that it had only just joined, so the cover was too long | The drone's correction counts, with or without a gap. `test_serving.py`. No season was built that turns this into a false `complete` |

`frostline check` had excused 3 and 4, since it added up every jump forward. It now excuses nothing for jumps that never gain over four minutes.
`torture --aimed --clocks` draws 1 to 4. The old mote broke safety on four of the five such scenarios that it was given.

`TimeSync` has a new field and the flash a new record, with no new format number, as no release has format 1 yet. A drone and its motes must be updated together.

## What is left of the clock that is set back
**This is still a breach of promises 2 and 4.** A basin is wiped at hour 7, its clocks are set back to hour 1 while it is down, and they creep until they are right. No flight came before. At hour 9 the decode calls hours `complete` without 97 sealed readings.
Every mote and the drone then get exactly the inputs of a wipe at hour 1 on sound clocks, in which `current` is owed. No protocol keeps both promises there. The error now ends at the drone's last visit.

| rule | closes | breaks |
| --- | --- | --- |
| date every loss at the next visit | all of it | every wiped mote, on a sound clock too, is `behind` for up to a flight longer than is promised |
| believe a root that says later than the mote's own clock | the cases in which some root's clock is sound | one root whose clock is ahead does the same to sound motes |
| **the three signs of [design.md](../docs/design.md#why-wrong-clocks-do-no-harm)** | a set-back that is seen, or that passes a visit | nothing, on sound clocks. A mote whose clock is some hours ahead may now wait for the visit, where a root used to date its boot |

The first two were not built. Two smaller things are left too. A clock that simply runs fast expires its readings early. And a flash that fails, and works again at the next boot, forgets the frames sent meanwhile.

## What was run
| check | source | result |
| --- | --- | --- |
| `torture --aimed --upkeep --settings`, 81001 to 81039 | old | 37 clean, and 2 sealed nothing |
| the same on the cc2420, 82001 to 82029 | old | 27 clean. **82015 showed the first breach**, and 82022 sealed one reading of 22 late |
| reboot loops on the cc2420, with 5 to 400 s up | old | at most 1,017 frames and 10.5 s. Two loops, of 1 s and of 0.05 s, were too slow to finish |
| clocks 20, 100 and 3,000 s to and fro on the cc2420, the last also with reboots | old | at most 1,431 frames and 59.3 s |
| 16 aimed seeds, on chips that fail in spells and may do the write all the same | mended in part | promises 1 to 6 held. In one, six motes were `behind` at a flight. The three that were looked at could not write the roster during the visit. Most broke promise 7, which knows nothing of such chips |
| `torture --aimed --clocks`, 2 to 21 | mended in part | safe. **Seed 10 sealed late**, as on the old source (below) |
| `torture --aimed`, 2 to 29 | mended in part | clean |
| seed 82015, and seed 10 with `--clocks` | mended | clean |
| `--aimed --clocks --settings` on the cc2420, 84002 to 84008; `--aimed --clocks --upkeep`, 84101 to 84111 | mended | clean |
| one mote under 120 random histories of small steps, reboots and visits, judged by true time | mended | no early expiry, and never over 1,500 frames |
| undisturbed rough ground on the cc2420, 1,000 motes, 5 hours | old and mended | the same: 83.4 mJ a mote-hour, and 132.8 for the busiest 1% |

**Seed 10.** Three clocks that went to and fro raced their motes' timers, and rounds failed. Timers now leave such steps out. Over twelve other seasons with such clocks, 13 readings were late before that, and none after.

**A wrong guess.** At first a set-back of any length held the frames of the last hour for as long again. In seed 84002, 88 clocks go back by 16 hours on the cc2420. The old source sealed all 403 readings in time, and that rule left 13 late.
With a cap of 12 minutes, 6 were. One long set-back undoes no step that passed for time, so it now takes nothing back.

## Read, with nothing found
Grafts with replays and reboots, hints, the change of key, the closing of rosters, compaction, and the daemon. No counter wraps within the ten years that a tick can tell, at two roll calls a day.

## Not reached
- No season was built on real processes or daemons, and none with stripes or at 3,000 motes.
- Eviction counts sealed readings to guard against a fast clock, and counts one twice if it sealed twice. With fast clocks everywhere and many such readings, it might take a round of the window. This was only reasoned.
- Two devices that run under one id are still both counted.

## The check after the last mends
These were run, apart from the work on the mends, on 8cafd44, on an overloaded machine. [The suite's page](../checks/README.md#not-checked) gained the new promises that no season checks.

| check | result |
| --- | --- |
| all 24 seasons of `python -m checks`, with `daemons` and `daemons-planted` | Every promise held, and every rule met a case. The motes on processes ran the source, and the simulated ones were compiled |
| a first start of that suite, with everything compiled | **Stopped,** since the first six seasons on processes could not run (below). The live run among `blackout`'s mistakes later failed for the same cause, and passed on the source |
| `relay_storm` 1 to 12 | clean: 276 faults, 288 grafts and 2,078 readings sealed |
| `relay_storm 1 6 rendezvous --fade 0.2 --impatient` | clean: 547 children and 442 parents taken back, and 511 readings sealed. Two seeds sealed nothing |
| `aimed_overflight` 1 to 20 | clean |
| `tiny_surveys` 1 to 200 | **Seed 114 broke promise 1,** as it does on 2d29426 (below) |

The plain storm hardly takes anybody back: once, in two runs on `rendezvous`. So `--impatient` makes motes give up their peers far too soon.
A bug was then planted, by which a child is taken back after a graft. Two seeds of eleven saw it, one as 179 votes counted for 93.

**A vote for damaged codewords.** In seed 114, seven flashes of fifteen were corrupted after most of a round's codewords were written, and 13 s before the votes. All voted.
Five readings sealed on fewer than the survey's 11 holders, the first on 7. No quorum failed to decode. A mote now reads its codewords back before it votes (db6e3fe).
Damage between a vote and its seal cannot be seen by any protocol, and the monitor would still call that a breach.

**A compiled installation could not run motes on processes,** because `Tally` and `Meter` did not unpickle. `make setup` runs those from the source, so it was not affected. Both are mended, and the season `flood` then held, compiled.

The suite was not played again on db6e3fe. There, `tiny_surveys` 1 to 200, `torture --aimed` 1 to 10 and `relay_storm` 1 to 3 were clean.
Three undisturbed hours of 64 motes on the cc2420 gave the same ledger and radio meters as before, byte for byte.
