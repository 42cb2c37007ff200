# Two link layers that poll the channel

The default link layer needs something honest to be measured against. `--link-layer lpl` is low-power listening after ContikiMAC, which a user would pick instead.
`--link-layer scp` is scheduled channel polling after SCP-MAC, built as a rival that could win. Both are in `rivals/polling/`.

**Neither is fit to be the default.** `scp` is cheap while it may send more frames than promise 6 allows, and within that budget it fails at 3,000 motes.

## At 3,000 motes on rough ground
These are the runs made while they were built. [Later ones](reference-basins.md) share their basins, commit and hours with the default, and only those can be compared with it.

Seed 1, no faults, no flights, start-up included, compiled. Each is one run, ended after as many hours as there was time for. Energy is in mJ a mote-hour.

| | commit | hours | mean | busiest 1% | dearest mote | sealed within 90 minutes | most frames in an hour |
| --- | --- | --: | --: | --: | --: | --: | --: |
| `lpl`, a sample every 0.94 s | d213ff3 | 29 | 212 | **319** | 353 | 99.98% | 2,999 |
| `scp`, with the budget raised to 4,000 frames | d213ff3 | 20 | 147 | **250** | 270 | 99.98% | 2,922 |
| `scp`, within the budget, as it now stands | 9570463 | 4 | 400 | **559** | 613 | 87.08% | 1,480 |

Without hour 0 the busiest 1% of the first two rows spent 291 and 228. In the second row, from 1 to 36 motes were over 1,500 frames in each hour.
The raised budget was a change to `_BUDGET` and `BULK_BUDGET` in `mote/link/budget.py`, for that run alone.
That run also sent two copies of every call and turn, where `scp` now sends one on a good link.
In the third row three rounds sealed. The fourth overlapped a round that nobody expected, and the mesh had not settled when the run ended. The cause was not isolated.

| `lpl` | mean | busiest 1% | `scp`, raised budget | mean | busiest 1% |
| --- | --: | --: | --- | --: | --: |
| sampling | 116.6 | 116.6 | standby | 14.2 | 14.2 |
| fast samples at start-up | 7.0 | 7.0 | fast polls at start-up | 10.1 | 10.1 |
| broadcasts | 7.9 | 9.5 | common polls, also while a round is due | 14.9 | 15.6 |
| calling | 31.4 | 76.0 | polls of its own channel | 35.7 | 35.6 |
| listening to calls | 16.3 | 35.6 | beacons, broadcasts and waking tones | 12.5 | 18.8 |
| turns | 12.3 | 23.9 | calling, and turns | 13.0 | 32.5 |
| trains | 20.6 | 50.4 | listening to calls | 26.4 | 41.7 |
| | | | trains | 19.7 | 81.0 |

## Low-power listening
It is far below the 2,130 mJ that a model of ContikiMAC gave, because it is given all that its designers could ask for. The round names the receiver of every frame,
so nearly all are phase-locked. It measures each neighbour's drift, takes one sample where ContikiMAC takes two, and lets a callee reply at once.
It samples eight times as often while the survey's first Hellos are sent. Nothing that it sends is charged to the budget.

| period | 200 motes, mean after hour 0 | 3,000 motes, mean after hour 0 | |
| --- | --: | --: | --- |
| 0.47 s | 268 | 304 (3 hours) | samples alone cost 235 |
| **0.94 s** | 166 | 190 (29 hours) | its first round reached only 2,513 motes |
| 1.88 s | | | its first round reached 2,089 motes and was aborted; the run was stopped there |

The rows are of successive commits, and no period between them was tried. Turns on channels of their own gained nothing (268.0 for 268.3), so it keeps to one.
With Hellos strobed for the whole of 0.94 s, hour 0 cost 1,497 mJ; it now costs 823.

## Scheduled polling
| variant | motes | mean after hour 0 |
| --- | --: | --: |
| one channel, polled every 234 ms; acknowledged by overhearing | 200 | 140 |
| explicit acknowledgements; reports, assignments, votes and decisions are still overheard | 200 | 129 |
| the same, but only Joins are overheard | 200 | 205, with rounds that failed |
| common polls only while the tree grows, and a channel of one's own every 234 ms | 200 | 132 |
| the same, with common polls every 117 ms | 200 | 126 |
| **common polls every 234 ms, and one's own every 469 ms** | 200 | 105 |
| the same | 300 | 101 |
| one's own every 938 ms | 300 | 124 |
| common polls every 469 ms, or every 117 ms | 300 | 143, or 113 |
| links measured by Hellos alone | 300 | 95 |

Each is one run of 4 or 5 hours, so a failed round moves a figure more than most settings do.

- **One channel is not enough.** All who want to send do so at the same instant, and many of them cannot sense each other. Only about half of the calls over good links were answered.
  So overhearing is kept only for beacons and first Joins, where it tells who is in the tree.
- **Start-up.** At first a beacon had to span the drift of 13 minutes, which filled the channel. Motes now average their times and rates over the Hellos.
- **A wrong guess:** that beacons could measure links. A mote stops its common polls once its part of the tree has grown, took the repeats that it missed for losses, and then chose parents badly.
- **Frames, not energy, are its limit.** Copies and strobes count as frames. With two copies of everything, forks of the backbone ran out at 3,000 motes, even with shared trains, and two rounds in a row failed.
  One copy on good links, together with one try for a silent neighbour, sealed on time for 3 hours but started 14 rounds, and cost the busiest 1% 609 mJ (8833e09). The second change was taken back.

### What it survives
At 200 motes it took back five rebooted motes and one whose clock had jumped by 2.5 hours, with `frostline check` clean. Each paid about 550 mJ once, mostly for its sweep.
`rivals/tests/test_polling_layers.py` holds both layers to reboots and to the drone's call.

### What it does not
- **A round that nobody expects** wakes one hop in 7.5 s. At 3,000 motes the sources of overdue readings started five at once, and none sealed. They now wait for the round that is due, but a dead root still brings such a round.
- **A blackout, or halves that heal out of phase.** A mote takes only the time of one that has sealed lately, or any time if it has none. So parts that cannot seal alone never agree. This was not tested.
- **An island** sweeps for 400 mJ or more, at gaps that grow to between 12 and 24 hours.
- **Replays.** A stamp is signed but not fresh, so a replayed beacon can put a mote out of step.
- Neither layer measures a link after its Hellos, and neither has been through a torture, or run on harsh ground.
