# Real processes: a clock that the machine can follow

All figures are of `--protocol gossip`, on a 32-core machine that had other work on it, pinned with `taskset`.

## No one pace is both quick and safe

The first version worked out a fixed pace from the expected receptions and the cores, supposing that an hour's traffic
falls within a third of it. The run's own lag report showed otherwise: the worst of it falls within a tenth of the hour.
The demo's scenario (300 motes, 3.5 hours) on 2 cores, one run each:

| pace | real seconds | worst lag, survey s | sealed | median seal, min | frames a mote-hour |
| --- | --- | --- | --- | --- | --- |
| the simulator | 5 | | 262 | 29.2 | 52.6 |
| fixed, 4 s an hour | 17 | 1,717 | 0 | | 103.5 |
| fixed, 8 s an hour | 31 | 507 | 9 | 101.2 | 113.0 |
| fixed, 19 s an hour | 69 | 162 | 255 | 35.9 | 64.6 |
| **slowed on demand** | 48 | 44 | 262 | 30.6 | 55.4 |

Lag feeds itself, because a late answer draws a retry. At 4 and 8 seconds `frostline check` found promise 7 breached and
no other. The chosen clock halves its rate when anything has waited 8 survey seconds, and grows it back e-fold in 0.7 real
seconds. Bounding that growth lets a mote work out how long it may sleep, so nobody has to wake it when the rate changes.
Its 44 seconds came as every mote spoke after booting, so it now starts slowly. Two later runs of 3 hours lagged 17 and 37.

A clock in shared memory serves one machine. Many machines will need the fixed pace.

## Flights hold the clock

Pulling 3,000 motes took 0.9 real seconds with little on their flash, which at 20 s an hour is nearly three survey minutes
of sealing that the first answers would not show. So the clock stops at each flight, and the relays deliver nothing.
The price is that these runs do not test a flight that overlaps a round's traffic.

## Cost

One run each, slowed on demand, with no lag of 30 survey seconds, no datagram dropped, and `frostline check` clean:

| motes, k | cores | hours | real seconds | CPU-seconds an hour | µs a reception | seal: median, p99 min |
| --- | --- | --- | --- | --- | --- | --- |
| 600, 160 | 12 | 8 | 85 | 27 | 58 | 32.7, 62.1 |
| 3,000, 800 | 6 | 2 | 159 | 417 | 45 | 30.3, 78.9 |

The 3,000 took 13 GB (PSS), and their one relay about a third of a core. Of the 600, all 1,039 readings that promise 7
counts sealed within 90 minutes, and all 1,141 sealed ones came back from a random quorum, a corner and a strip.
The simulator sealed as many, with 77.0 frames and 122 mJ a mote-hour against 84.8 and 144. The 10% and 18% more are
probably retries, since the clock allows waits longer than the motes' shortest timers; they were not counted by kind.

`make demo` on a fresh clone and 2 cores took 74 s with its set-up. `SCHED_BATCH` for the motes was tried and dropped:
39.2 and 39.2 CPU-seconds against 40.3 and 39.7.

## A breach that was the mote's

Of torture seeds 1 and 2 on processes, seed 2 breached promise 7 (96.8% within 90 minutes) with 32 s of lag at worst,
hours earlier. One source of many readings missed two verdicts in a row: its own answer held those batches as open while
others held them as sealed, so no notice was lost. The simulator kept the promise on that seed, but with the same basin
and traffic and `seed` set to 101 to 118 it breached it twice (105 and 112, both 98.5%).

## 3,000 processes, and what held the clock back

`benchmarks/processes.py` measures this. All runs here are of the default protocol, and were made while other work kept the 32 cores
busy, so wall times are high and vary. Those of 3,000 motes ran under `nice`.

An hour after the first takes about 125 CPU-seconds: 110 in the motes, 11 in eight relays and 4 in the conductor. Booting and the first Hellos take over 200 more.
So processors are ample, and the wall time is set by how fast the clock dares to run in the quiet nine tenths of an hour.

| held the clock back | mend | effect |
| --- | --- | --- |
| The conductor read every relay's meters each survey minute, and meanwhile neither clock nor relays moved | only while some battery is under 100 J | with the next, the conductor's CPU-seconds an hour fell from 5.6 to 3.9 |
| It scanned 3,000 cells three times a tick, and ticked every 4 ms with a leash of 2 survey seconds | numpy, and 2 ms | a tick takes 70 µs |
| Any one late timer halved the rate for all | only late frames do; the leash holds timers | 600 motes, both at once: 16.1 and 16.8 s an hour became 13.5 and 14.3 |

| scenario | load before | s an hour | CPU-seconds an hour | GB (PSS) | check | against the simulator: frames, mean energy, busiest 1% |
| --- | --- | --- | --- | --- | --- | --- |
| `calm.toml`, 3 hours | 44 | 31.9 | 204 | 16.0 | clean | −1.7%, −3.7%, +6.0% |
| `landslide.toml` squeezed into 3 hours | 25 | 52.7 | 263 | 11.5 | clean | +17.7%, +16.8%, +17.9% |
| the same at 500 motes, in 8 hours | 50 | 12.8 | 15 | 2.6 | clean | +3.6%, +3.9%, +11.0% |

The times include 15 to 30 s of start-up at 3,000 motes. **These runs do not show 20 s an hour**; that takes an idle machine.

**What differs from the simulator.** There an answer comes within 5 ms. Here it may wait a survey second or two, longer than the motes' shortest waits,
so some questions are asked twice: in the calm run Joins, Acks and Prods were 14 to 16% more. Those frames are short. Codewords, half of all frames and
most of the energy, follow the shape of each hour's tree, and the motes' randomness is not the simulator's; they were 7% fewer. In the squeezed landslide
the processes had sealed 13% more readings by the end, and every kind of frame that a round sends was 9 to 42% higher, nearly all of it in the hour of the
roll call. That looks like one round more, which in three hours outweighs the rest; rounds were not counted.

**Memory grows with the hours.** Among 300 motes at k = 250, a process's private memory went from 4.9 MB at hour 3 to 5.8 at hour 33. Collecting garbage hourly
took 0.25 MB off, but left the slope, about 25 KB an hour. Its cause was not found; capped caches filling and shared pages being copied are the likely ones.
At that slope 3,000 motes take about 20 GB by hour 49.

## The whole landslide
All 62 hours on 3,000 processes, once, at 25869df, with about ten of the 32 cores busy with other work: **18.2 s and 154 CPU-seconds a survey hour, and at
most 20.7 GB**. The check was clean, no datagram was dropped, and sealing resumed 4 minutes after the roll call.

| | processes | simulator | |
| --- | --: | --: | --: |
| frames a mote-hour | 43.2 | 43.7 | −1% |
| mean mJ | 68.6 | 69.5 | −1% |
| busiest 1% | 104.7 | 101.8 | +3% |

All figures above are of the ideal radio and its always-on link layer.

## The cc2420 radio: the radio layer holds the clock
**The problem.** A sample lasts 0.33 ms, and the scaled clock above lets a frame wait up to two survey seconds for a processor. Every appointment would be missed.

| option | |
| --- | --- |
| the wall clock, not compressed | Not built. Eight hours would take eight hours, and a scheduler's delay would still exceed a sample. |
| a radio co-processor that carries out timed orders while the clock runs | Not built. A link layer gives its next order on the result of the last, within the 192 µs of a turn. So either the link layer moves out of the mote's process, or the clock must wait after all. |
| **lock step** | The simulator's `SleepingMesh` keeps the time, the air and the meter, and each call into a mote is a request to its process. There is one radio model, and the fork server, flash files and faults are those that existed. |

The price is that a mote's computing takes no survey time, and that no two motes run at once. Only the ideal radio's runs test those.

The backend holds a `SleepingMesh` and does not inherit from it, because the compiled build allows no interpreted subclass.
A call takes about 250 µs uncompiled, the mote's own work included. So 100 motes took 65 s for two hours, where the simulator took 11.
Pinned to one core they took 53 s (one run each). The run does not pin itself, since several at once would then have to agree on cores.

**Agreement is exact, so the comparison of energy measures chance.** With the same keys and randomness, a test finds the same frames at the same instants, and the same ledger and meter.
Real runs draw their own. Below is `sleeping-landslide.toml` on the rendezvous layer: 300 motes on rough ground for 8 hours, of which 40% die at hour 3.5, with a roll call at hour 5.
Energy is in mJ a mote-hour, as the mean of the runs and their range. Every run that was made is here.

| commit | where | runs | mean of all motes | busiest 1% | `frostline check` clean |
| --- | --- | --: | --: | --: | --: |
| 7414aa1 | processes | 1 | 131 | 234 | 1 |
| | simulator | 5 | 117 (109 to 125) | 210 (170 to 235) | 3 of the 4 checked |
| fdfe4fb | processes | 6 | 115 (103 to 134) | 189 (162 to 247) | 3 |
| | simulator | 20 | 113 (103 to 140) | 187 (163 to 249) | 17 |
| e0d2da2 | processes | 2 | 124 (124 to 125) | 213 (198 to 228) | 2 |
| | simulator | 10 | 135 (115 to 187) | 242 (187 to 352) | 8 |

The means agree within 2% at fdfe4fb, which has the most runs, and within 8% and 12% at e0d2da2. **A single run need not be within 15%:** the busiest 1% are three motes, and
simulated draws differ from each other by more than that. Of the nine runs on processes, seven were within 15% of the simulator's mean on both figures.
The others were 19% and 32% above it, and 8% and 19% below it.
A survey hour on processes took 27 to 36 s of the compiled build on a busy machine, and 1.5 GB.

**The breaches were all of promise 7.** After the landslide, 31 motes hang on one usable link, which delivers 56% one way and 73% the other. In the late runs whose rounds were read, on processes and
simulated alike, those motes stayed out of the main tree for several rounds and held rounds of their own, which cannot seal.

**A wrong guess.** Seed 1 of the aimed torture sealed only 62% of its readings in time on processes, and passed in the simulator (7414aa1). It has 39 crashes, the one kind of fault
that the exact comparison leaves out, so the runner was suspected. But two of five other simulated draws of that scenario failed too, with 47% and 92%.
