# A full window on many machines

## The problem
No run on many machines had lasted the 48 hours that fill the window, and the [observer](observer.md) had met only seven hosts. `scenarios/window-hosts.toml` is the whole survey on the
first rough reference basin, for 55 hours. It was rehearsed three times.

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

  With the mend, 180 motes with a full window took under 3 real seconds, after one wait of 5. It has not been timed at full size.
- **Faults at random times miss the rounds.** A host is in a round for about 6 minutes of the hour, and for 3 among 300 motes. So faults must be aimed: wait for a rise in the datagrams
  that the machine receives, and then strike.
- **Forty seconds an hour is the fastest pace for two cores.** The median host used 1.14 in its busiest minute, and 0.13 on average.
- **A restart is followed by a `freeze`** of under a survey minute as the motes boot, as in earlier runs. There were 12 in the first rehearsal.
