# An audit from the documents alone

Written from the requirements, the README, `docs/` and `--help`, without sight of the source, the tests or the other checks. It uses
the `frostline` command and the `frostline.live` client, and never `frostline check`.

    make outsider                          # every season, six at a time; exits 1 on a breach
    make outsider SEASONS="signals flood"  # some of them

Each season's folder is kept in `runs/outsider/TIME/`, with `breaches.txt`, the clients' record and every decode's list of files.

The rest of this page is of the promises as they were first worded. [The list](../checks/README.md) has the rules as they stand, and
[independent-check.md](independent-check.md) the later runs.

## What is promised, and how it is held
| promise | from | the record must show |
| --- | --- | --- |
| Sealed means saved | promise 1 | each sealed batch can have been on 40 other motes, and no quarter holds most of it. Absent and wiped motes get the benefit of the doubt |
| Any quorum decodes, also straight after losing 40% | promise 2 | every sealed reading, from all answers, a patch, the emptiest motes, and the blindest set that a search in the check's own GF(256) finds. No blind set reaches a quorum |
| Never silently dropped | promise 3 | ids are unique; an accepted reading comes back while its source's flash lasts; it expires after 48 hours, and by 50 |
| Never wrong | promise 4 | each value is one that was offered to that mote and not refused, once, and stamped within a minute |
| Honest verdicts | promise 4 | `complete` exactly with a quorum of current motes, and then nothing sealed is missing; the window's hours; the exit code |
| Stale motes cannot poison | promise 5 | all of that again with behind motes, an earlier flight, and empty, cut, flipped and repeated files added; repeats do not make up a quorum |
| Fixed budgets | promise 6 | 1,500 frames, 116 bytes a frame on average, 262,144 bytes of flash, by the testbed's meters |
| Sealing goes on | promise 7 | 99% in 90 minutes or 3 hours, and every backlog, with the silent worked out from links, faults and roll calls |
| Killing, pausing or cutting off costs only time | who counts | such motes count towards the quorums above, whatever they call themselves |
| An old or empty disk catches up before it counts | who counts | no such mote is `current` without a batch that it had; a lone one refills in 3 hours; all are current once the window has passed |
| A live mesh loses nothing confirmed | live.md | the clients' record equals the ledger; no seal is taken back across kills; `up` resumes; a killed mote boots again and is recorded |
| A killed flight loses nothing | drone.md | after each attempt the archive is sound, has only true values, has lost no reading or seal, and lacks nothing sealed in a `complete` hour |
| An export is the archive | exports.md | the same readings, values and states |
| Hosts may die, pause or lose their disks | hosts.md | all of the above on the merged run; a ledger row for each offer; every flight flown |

**Not checked:** the 64 KB of tables; forged frames and captured motes; energy; probes, NetCDF and GeoJSON; that the archive holds
no key; real networks between hosts; pending readings whose source does not answer; a budget that binds, or a log that wraps; a roll call that falls short; healing across
one poor link; the drone's second ask; hosts that are cut off, have old disks or never return; `plan`, `report` and captures; and all of scale.md, since stripes and the larger field begin far above these 156 motes.

## Seasons
| name | runs on | motes, quorum | what happens |
| --- | --- | --- | --- |
| `slide` | `run` | 156, 53 | a ring; every kind of fault but a partition, then 40% destroyed two minutes before a flight |
| `neck` | `run` | 123, 69 | two lobes; an end is cut off and rolled back, half is cut off and crashes, and the written-off return |
| `signals` | live | 105, 53 | SIGKILL and SIGSTOP of motes, keeper and drone; old, blank and missing flash files put in unannounced |
| `flood` | live | 69, 35 | six times k; three motes killed every 15 minutes, and a relay. Promise 7 is not judged |
| `winter` | live | 69, 35 | 55 hours; a wipe, every process killed, and two motes cut off until their readings expire |
| `hosts` | `host` | 105, 58 | four hosts; one killed, one paused, and a keeper killed and given an empty disk |

Live seasons have six sensor threads. **The check can fail:** each season's record is also doctored in 13 ways (`doctor.py`), and a
judge that misses its forgery is a breach. All 13 were caught in every season that passed below.

## Results
The machine's 32 cores had a load of 30 to 180 throughout.

| season | run 1, on 8a5768b | run 2, on 6bd6116 |
| --- | --- | --- |
| `slide` | held | held |
| `neck` | held | held |
| `winter` | held | held |
| `signals` | **breach 1**; ended by hand | **breach 1** |
| `flood` | **breach 1**; ended by hand | **breach 1** |
| `hosts` | failed by the check's own faults | held |

**Breach 1: of motes killed together, only one boots again, and the live mesh hangs.** live.md says that a killed mote boots again
and is recorded. After SIGKILL of 12 at once (or 3), one came back and one was in `faults.csv`. The clock all but stood still, for
eight minutes in run 1, while `status` said that every mote was up and gave no failure. `down` then took minutes. It also
happens on an idle default mesh.

**Breach 2: one mote that boots without its flash file stops the whole live mesh,** with `FileNotFoundError` in `keeper.log`, and
`status` then counts it as destroyed. A node with an empty disk should catch up, as it does on a host. `signals` does this at hour 2.9,
so breach 1 hides it. It was seen on 8a5768b with the kills made one at a time.

To see what else those two hide, `signals` and `flood` were played once on 8a5768b with kills one at a time and a blank file for
the missing one. Everything held. That easier variant is no part of the check, and no pass of it.

## Changes to the check after run 1
No limit was loosened, and no workload, fault or seed changed.

1. Hosts' ports were tested for TCP only and came from the range that motes' sockets draw on, so host 2 found its port busy and
   never started. They now come from below that range, and are tested for UDP too.
2. `hosts` demanded every flight in the merge, though it takes away the disk of the keeper that flew. hosts.md, which came later, says
   that answers have no second copy. That keeper's answers alone are now copied back after the last host ends, so that they are judged too.
   A merge without them comes first, and must differ only by those flights ([verification.md](verification.md)).
3. Stricter: killed motes must have a process again within 60 real seconds. Before, a clock that crept kept the check waiting.

## The mends, and later runs
Breach 1 was the nursery's: looking for a dead mote's last words, it reaped the other dead motes too, and told of only one. For breach 2, a mote with no
flash file now boots on a blank one (84c0491).

| run | result |
| --- | --- |
| 3, on 84c0491 | five seasons held. `signals` **failed**: the kill of the mote whose file was taken was recorded only as a wipe. It is now a crash as well |
| 4, on 25869df | all six held, with the check unchanged |
| 5, on ece7ebf | all six held |
| 6 and 7, on 5c4c97a and caafbcb | all six held, both times |
| 8, on 1259435 | all six held |

This check tells `complete` from the other two verdicts, but not those from each other. That was tried once by hand, at caafbcb, on 47 sets of real answers whose rank was
worked out apart from the decoder: 155 hours that lacked a sealed batch were all `undecodable`, 152 of full rank without a quorum all `unconfirmed`, and 48 with one all `complete`.
Without a quorum of current motes, a batch that never got a verdict can make an hour `undecodable` though nothing is missing.
