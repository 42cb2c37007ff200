# A full window on many machines

## The problem
No run on many machines had lasted the 48 hours that fill the window, and the [observer](observer.md) had met only seven hosts. `scenarios/window-hosts.toml` is the whole survey on the
first rough reference basin, for 55 hours. It was rehearsed three times, and [then run](#the-run).

## The rehearsals
The machines were virtual. Their traffic went through tunnels on their own cores, and their processors may differ by a factor of two. A round trip took 5 ms and up to 1 more, 1% of
packets were lost each way, and a packet held 1,500 bytes. Every host had 30 motes and two cores, ran the compiled build, and played an hour in 40 seconds.

| | a tenth | full size, cut short | faults aimed at rounds |
| --- | --- | --- | --- |
| the mote of | 5b7ad6f | 5b7ad6f | de8cba3 |
| motes, hosts, machines for them | 300, 10, 10 | 3,000, 100, 25 | 180, 6, 6 |
| hours | 55 | 6.5 | 10 |
| hosts killed, paused, cut off, or without power | 24 times, at random | never | once each, for 70 minutes |
| of those, in mid-round | none | | 2 |
| lost for good | 4 hosts at hour 50.2 | 40 hosts at hour 3.9 | none |
| `frostline check` | every promise kept | every promise kept | every promise kept |
| readings accepted; sealed | 4,179; 4,160 | 4,371; 2,667 | 448; 434 |
| accepted readings that the checker held to no deadline | 843 | 2,449 | 318 |
| minutes to seal with no failure: median, p99 | 24.0, 58.9 | 35.3, 66.1 | 16.1, 28.8 |
| with a failure between rounds | 24.8, 68.3 | | 23.5, 103.5 |
| with one in mid-round | | | 42.3, 142.6 |
| most cores of a host in a survey minute | 1.71 | 1.99 | 1.66 |

In the first, the observer was also killed twice, and took up new code as it came back. In the second it used a seventh of a core, and no host stalled.

## What they showed
- **A flight waited for the dead again and again.** The drone visits 512 motes at a time, in order of id, and every such group has motes of every host. So it waited `--patience` for the
  dead hosts six times. At full size a flight took 16 real seconds before the loss, and 42 after it. The roll call had not landed when the run ended, and so nothing sealed after the loss.
  The check was clean only because no deadline had passed.

  | option | |
  | --- | --- |
  | Remember each host that fails to take a call | One wait. But every exchange still waits for the slowest of all the hosts, and with 1% loss some host nearly always has to send again. |
  | Visit all the motes at once | Fewest exchanges, but each visit would last the whole flight. Not built. |
  | **Call every host first, and visit those that answer host by host** | One wait, and a group is 17 hosts. It keeps no state. |

  With the mend, 180 motes with a full window took under 3 real seconds, after one wait of 5. At full size, in the run below, the roll call took 38 real seconds.
- **Faults at random times miss the rounds.** A host is in a round for about 6 minutes of the hour, and for 3 among 300 motes. So faults must be aimed: wait for a rise in the datagrams
  that the machine receives, and then strike.
- **Forty seconds an hour is the fastest pace for two cores.** The median host used 1.14 in its busiest minute, and 0.13 on average.
- **A restart is followed by a `freeze`** of under a survey minute as the motes boot, as in earlier runs. There were 12 in the first rehearsal.

## The run
Commit 9903f45 ran on 100 machines and an observer, with the network and the pace of the rehearsals, on the ideal radio. It was run once. The mote changed four times afterwards, in how it counts
frames at the limit of its budget and in how it takes nonsense ([the list](verification.md#release-020)).

From hour 4 to hour 42, 26 faults struck one machine each: 7 kills, 7 losses of power, 6 pauses and 6 partitions. Twelve were aimed at rounds. The record has 8 more freezes of about a minute, each just after a restart, which were not injected.
At hour 48.5, 40 machines were destroyed. They held a quarter of the basin and 15% more. The drone called the roll at hour 49, and flew again at 54.9.

`frostline check` kept every promise. All 56 hours of the archive are `complete`. Of 44,000 readings offered, 41,911 were accepted and 41,588 sealed, and 323 were still pending at the end.
The largest blind set was 822 motes, where a quorum is 920. Of the readings owed within 90 minutes, 99.30% made it, so the margin was small. All that were owed within 3 hours did.

| in the hour after the offer | readings | sealed after 90 minutes | median, minutes | p99 | worst |
| --- | --: | --: | --: | --: | --: |
| no failure | 12,890 | 16 | 26.0 | 68.6 | 105.1 |
| a machine failed in mid-round (13 outages) | 9,643 | 252 | 25.4 | 100.3 | 173.4 |
| one failed between rounds, or was still away | 15,448 | 1 | 26.3 | 62.2 | 91.0 |
| too many were silent to seal | 1,046 | 227 | 40.2 | 140.9 | 171.7 |
| no failure, after the roll call | 2,114 | 3 | 27.1 | 73.1 | 95.9 |

The checker excused no reading from the promises of safety. It held 38,435 to a deadline of promise 7, and excused 3,476:

| excused because | readings | never sealed |
| --- | --: | --: |
| too many motes were silent | 1,509 | 38 |
| the run ended before the deadline | 1,306 | 254 |
| the source was down or cut off, or had been within an hour | 661 | 31 |

At both flights 270 of the 1,800 survivors were `behind`. Hosts lagged by up to 129 survey seconds, and the busiest relay reached the budget of 1,480 frames.
