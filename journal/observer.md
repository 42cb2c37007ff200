# One observer in place of the keepers

The design is in [docs/simulate.md](../docs/simulate.md#on-many-machines). The runs made before it are in [hosts.md](hosts.md).

## The problem
On many machines the testbed had no master either. Each host kept a journal and copied it to three *keepers*. The keepers held the drone's rosters in a Paxos register and
competed to fly. That was a second distributed system, which had to be right before the first could be judged, and no promise is about it. It also left the answers with
whichever keeper flew, so a run might have to be merged and checked in parts, and the checker needed a file of roll calls made elsewhere.

Jepsen has the usual answer: one control node, at which faults are not aimed. Ours must also survive being killed.

## Choices
None of the rejected options was built, so there are no figures for them.

| question | chosen | rejected, and why |
| --- | --- | --- |
| Who offers readings and applies the scenario's faults? | Each host, with the same `Runner` as everywhere. | The observer, by remote calls. A host that is cut off would then get no readings and no faults, and every sensor would stop with the observer. |
| Where does an event wait for the observer? | In an outbox on the host's disk, until the observer names it as stored. | In RAM: a host that died while the observer was down would take accepted readings out of the ledger, and the checker would demand less. In a full journal on each host: that is the log shipping that was to go. |
| Who opens connections? | The observer. Hosts need not know where it is, and it may come back on another machine with its folder. | The hosts. The drone needs the other direction anyway, so there would be two. |
| How is a roll call kept safe from a crash? | The answers, and who gave them, are stored first. The roster follows from them, so a restarted observer comes to the same one and hands it out. | Storing only the new roster, as the keepers did. A crash just afterwards left a roster that the record called standing and no mote had been given. |
| Threads or asyncio? | Blocking sockets, with a thread for each host. | asyncio. The drone is blocking code, and needed a bridge into the loop. |

The outbox is what is left of the journals. It has no replicas, no offsets and no choice among copies, and it is emptied as soon as it has been fetched.

## What went with the keepers
**Abilities.**
- The record had three copies, and now has one. It does not outlive the observer's disk.
- Flights went on while a minority of keepers was dead. Now they wait for the observer to be started again, and are made late.
- A host kept all its own events. Now it keeps only those that are not yet stored.
- A keeper with an old or empty disk was outvoted. An observer with one is caught only if a mote that answers knows a newer roster.
- A run could be merged in parts, with `roll_calls.csv` for the flights that lay elsewhere. The checker no longer reads that file.
- `host --keepers` is gone, and a run needs one more command, `frostline observe`.

Three things were gained. One folder has all the answers, a flight is no longer missed for want of a majority, and a roster that was decided is always handed out.

**Tests.** All are in `tests/cluster/` but the last.

| test that went | what it guarded | what guards that now |
| --- | --- | --- |
| `test_one_keeper_has_the_whole_record_whatever_befell_the_hosts` | No seal leaves the ledger, and each outage is named rightly, when hosts die, pause or lose their disks. | `test_the_observer_has_the_whole_record_whatever_befell_the_hosts`, with the same faults and the same assertions. |
| the same, in that it destroyed the first keeper with its disk | The record outlives the disk of one who keeps it. | Nothing: the ability is gone. `test_no_event_is_lost_when_the_observer_loses_power_and_a_host_dies_meanwhile` guards the record against kills and power cuts. |
| `test_the_drone_flies_on_when_its_keeper_dies_and_each_keeper_can_check_its_own` | Both flights are made though the flyer dies, one of them over a dead host. The roster passes on. Promises 1, 2, 3, 5 and 6 hold. | `test_a_roll_is_called_once_wherever_in_a_flight_the_observer_loses_power`: the same mesh, flights and promises, with five power cuts, four of them inside a flight. Its merge in parts has no successor. |
| `test_only_one_keeper_can_call_the_roll_from_a_roster` | One version never stands for two sets of members. | That same test, for a restart, and `test_a_second_observer_is_refused`, for two at once on one folder. Two observers on different folders are two drones, which the promises exclude. |
| `test_a_keeper_with_an_old_disk_does_not_call_the_roll_again` | The same, after a rollback. | `test_an_observer_with_an_old_disk_does_not_call_the_roll_again`. |
| `test_the_longest_whole_copy_of_a_journal_counts`, `test_a_keeper_takes_no_gap_and_says_what_it_has_after_a_power_cut` | A torn tail is dropped, and the record has no gap and nothing twice. | `test_an_outbox_keeps_what_is_not_stored_through_a_power_cut`, and `test_no_event_is_lost_…`, which checks that every incarnation's events are numbered without a gap. |
| `test_a_line_serves_only_the_right_key_and_host` | Requests are authenticated. | `test_a_host_serves_only_the_right_key_and_index`, with the same three cases. |
| in the black-box season `hosts`, the merge without and with a lost keeper's disk | A lost disk costs only the flights on it, and says so. | The season now deletes that host's disk for good, kills the observer too, and demands every flight from the observer's folder alone. |

`test_a_drained_mote_stays_dead_when_its_host_comes_back` is new, because batteries moved from the journals to the stamp.

The tests' power cut is played inside the observer's process: each file is cut back to the size at which it was last synced. It does not play the loss of a file's name.
Nine bugs were planted by hand, one at a time, and each failed its test:

- the observer does not sync its log, or the answers;
- it forgets its rosters, skips the second half of a flight after a restart, or does not notice an old disk;
- an outbox drops events when they are fetched rather than stored, or is not read again after a restart;
- a restarted host repeats a wipe, or forgets its batteries.

## On eight machines
There was one run, of `scenarios/rough-hosts.toml` at commit 924b7cf: 300 motes on shadowed links for 10 hours, at 75 real seconds an hour. Seven hosts and the observer each had a
virtual machine of two cores. Between any two, a round trip took 10 ms and up to 2 more, 1% of packets were lost each way, and a packet held 1,500 bytes. The traffic went through tunnels on
the machines' own cores, and their processors may differ by a factor of two. The run cost 4.3 core-hours.

| hour | what was done | what the record has |
| --- | --- | --- |
| 2.05 | host 1 killed, and started again | `crash` until 2.31 |
| 3.05 | host 2 paused | `freeze` until 3.25 |
| 3.51 | the observer killed half a second into a flight | the flight made again at 3.65, and 300 motes answered |
| 4.15 | host 3 cut off from all, the observer included | `partition` until 4.49 |
| 5.09 | host 4 lost power | `crash` until 5.32 |
| 5.69 | the observer lost power, and was down until 6.16 | no gap |
| 5.89 | host 5 killed and started again, while the observer was down | `crash` until 6.05 |
| 6.45 | host 6 killed, and started again with an empty disk | `wipe` until 7.01 |
| 6.51 | the observer killed between storing a flight's 257 answers and landing | the roster of 257 handed out at 6.64; the flight of 9.9 took all 300 back |

| | |
| --- | --- |
| `frostline check`, on the observer's folder alone | every promise kept |
| readings | 800 offered, 788 accepted, 729 sealed and 59 pending at the end. The 12 `unknown` all fell due during the outages above. |
| time to seal: median, p99 | 26.3 and 58.0 minutes. None that `benchmarks.outages` counts was left unsealed. |
| promise 7 | It was owed only 148 readings within 90 minutes and 31 within 3 hours, because so many hours had an outage. All of those sealed in time. |
| promise 2 | The largest blind set was 61, of a quorum of 92. |
| events in the log | 10,745, with no gap in the numbers of any of the 11 incarnations; 4 came twice |
| frames a mote-hour; most of one mote in 60 minutes | 41.3; 558 |
| most cores of any host: mean, and in a survey minute | 0.11; 1.27 |
| the observer's log; the answers of three flights | 5.0 MB; 5.6 MB |

**One outage was not injected.** As host 6 came back, its motes' clock stood still for 33 survey seconds while they booted. `merge` warned of that lag, and recorded a `partition` of 31 seconds.
The runs with keepers showed the same moment as a short `freeze`. Either way it excuses half a minute.

## Not done, and a wrong guess
- The observer has been run with seven hosts at most. The runs on 100 and 1,000 machines had keepers. A keeper among 1,000 hosts needed a whole core in its busiest minute, with meters
  sent in batches. The observer has a thread for each host and fetches every event at once, so it may well fall behind there. Events would then wait in the outboxes.
- The change was expected to save 500 lines, and saved about 170. The register, the log shipping and the host's own loop, ledger and log did go. But the observer, its command, the outbox and the
  tests of its crashes are new, and most of the package is the gateway, the authentication, the outages and the merge, which any design needs.
