# Why sealing failed on real processes, and not in the simulator

## The problem
The independent check's `ribbon` and `heavy-churn` kept promise 7 in the simulator, and under `frostline run` on a busy machine had sealed
98.07% and 25% in time. Run once more at 77f21ab, both passed, but only just: one reading waited 2 hours. So each mote was made to log its
round trips, its late wakings and its rounds. No datagram was dropped, and faults struck within 4 survey seconds.

| `heavy-churn` at 77f21ab | simulator | processes |
| --- | --- | --- |
| round trip: median, p99 | 0.01, 0.02 s | 0.12, 1.2 s |
| a mote's worst recent late waking, median | 0 | 0.63 s |
| rounds at the briskest tempo | 32 of 41 | **7 of 54** |
| median round | 111 s | **234 s** |
| rounds that sealed | 23 of 41 | 24 of 54 |

Motes fail every 360 s in that season. **The delays did little harm. The mote's answer to them did.**

## The cause
Three things in `mote/tempo.py` made rounds slow:

1. A step had to outlast four round trips and the worst late waking, though a usable neighbour gets eight steps before it is given up.
2. A mote that had measured nothing called a round four times slower than the briskest. That is every first round, and any mote just rebooted.
3. A freeze too short to show as a gap in the clock counted as a late waking, for hours. **This needs no processes:** with its freezes
   cut to 3 minutes, `heavy-churn` had 52 of 456 readings late in the simulator. After the mend it had none.

Now a step outlasts one round trip and a quarter of the worst late waking, a mote starts brisk, and a freeze is ignored (3a87c5b).

## Evidence
The simulator was given log-normal delays fitted to the processes' (round trip 0.16 s, p99 1.1 s). Each figure is one seed's readings late
for 90 minutes. A breach is 5 of 453 in `heavy-churn`, or 7 of 675 in `ribbon`.
The first table is from before the mends for lossy links (237b5d8), and the second from after.

| delays | tempo | `heavy-churn` | `ribbon` |
| --- | --- | --- | --- |
| as measured | old | **23**, 0 | 1, **14** |
| | always briskest | 0, 0 | 0, 1 |
| | new | 0, 0 | 0, 1 |
| 3 times that | old | **433, 386** | **17, 105** |
| | always briskest | 0, 0 | 0, **182** |
| | new | **41**, 0 | 0, **19** |
| 0.7 s on every frame | old | **453, 453** | **99, 38** |
| | always briskest | **15**, 0 | 0, **11** |
| | new | not run | **80**, 0 |

| delays | tempo | `heavy-churn` | `ribbon` |
| --- | --- | --- | --- |
| as measured | old | **5, 61**, 4, 0, 1, 1 | not run |
| | new | 0, 0, 0, 0, 0, 0 | 0, 0, 4, 0, 0, 0, 0, 0, 1, 1 |
| 7 times that | new | **323, 344** | 1, 0 |
| | always briskest | 1, 3 | **60, 24** |
| | briskest, with retries 2.5 times slower | 0, **116** | **668, 584** |

With no faults, neither tempo breached in 8 runs each with delays of up to a minute. The new one costs up to 55% more frames there, at 0.7 s a
frame. Under churn at the measured delays it halves them.

Every run on real processes, on 4 cores of a machine whose load was 30 to 200 on 32:

| code | pace | `heavy-churn`: late, longest | `ribbon`: late, longest |
| --- | --- | --- | --- |
| 77f21ab | default | 1, 2.03 h | 0, 1.41 h |
| new tempo | default | 0, 0.80 h | |
| 3deea18, the whole independent check, exit 0 | default | 0, 1.04 h | 0, 1.13 h |
| e775862 | default | 0, 1.04 h | 0, 1.12 h |
| new tempo | the first default, which does not wait | **310**, never | **25**, 1.84 h |

`tests/mote/test_lateness.py` holds a season like this, and fails with the old tempo. The independent check now plays both seasons on processes too.

## Left open
When round trips take about a second, and now and then ten, no tempo that was tried serves both seasons: churn wants short rounds, and poor
links want patient ones. Real radios answer in milliseconds. A fixed `--hour-seconds` that is too quick for the machine can get there.
