# If the board is worse than its model

The board is a model, and real hardware will differ. This page makes each of its effects worse, to see whether the link layer fails suddenly.

**It does at one place.** Replies may be up to 14 ms late at no cost, where the board's are 2 ms late. At 16 ms the energy triples, and at 20 ms nothing seals.
Doubling any other effect, or all seven, changes the energy by less than the seeds differ.

![Energy and the share sealed in time, against slower replies and against each other effect doubled](cliffs.png)

The runs are of 300 motes and 80 readings an hour on the rough reference basins, for 12 hours from midnight, at commit 055af68e. Each cell has seeds 1, 2 and 3.

    python -m benchmarks.cliffs    # some hours of one core

<!-- table: `python -m benchmarks.cliffs` rewrites from here -->

| | busiest 1%, mJ an hour | sealed in 90 minutes, % | promises breached |
| --- | --: | --: | --- |
| replies 0 ms late | 69, 70, 77 | 100.0, 100.0, 100.0 |  |
| replies 2 ms late | 68, 72, 77 | 100.0, 100.0, 100.0 |  |
| replies 5 ms late | 70, 73, 73 | 100.0, 100.0, 100.0 |  |
| replies 8 ms late | 72, 75, 69 | 100.0, 100.0, 100.0 |  |
| replies 10 ms late | 68, 72, 72 | 100.0, 100.0, 100.0 |  |
| replies 12 ms late | 69, 75, 71 | 100.0, 100.0, 100.0 |  |
| replies 14 ms late | 68, 82, 71 | 100.0, 100.0, 100.0 |  |
| replies 16 ms late | 209, 265, 223 | 100.0, 100.0, 100.0 |  |
| replies 20 ms late | 580, 671, 627 | 0.0, 0.0, 0.0 | 7 |
| flash times doubled | 67, 71, 74 | 100.0, 100.0, 100.0 |  |
| bursts doubled | 70, 74, 65 | 100.0, 100.0, 100.0 |  |
| channel gains doubled | 68, 72, 77 | 100.0, 100.0, 100.0 |  |
| noise doubled | 69, 73, 72 | 100.0, 100.0, 100.0 |  |
| cold doubled | 74, 73, 78 | 100.0, 100.0, 99.9 |  |
| daily swing doubled | 70, 77, 73 | 100.0, 100.0, 100.0 |  |
| sun doubled | 70, 80, 72 | 100.0, 100.0, 100.0 |  |
| all seven doubled | 70, 79, 73 | 100.0, 100.0, 100.0 |  |

<!-- to here -->

- **Why 14 ms.** The steps of an exchange are 1/64 s apart, which is 15.6 ms, and the radio takes 1.2 ms of that to wake. It is off meanwhile, so a quicker processor saves nothing.
  A slower host needs a longer `GAP` in `mote/link_layers/csl/timing.py`, on every mote. That has not been tried.
- **A slow processor** makes replies late too (the processor). The command also plays 1 µs a bytecode, which the table does not have yet.
- **Channel gains** change nothing, since every frame goes on channel 0. So interference on that channel, which the model lacks, would reach every link.
- **Cold doubled** is air at −35 °C, twice as far from the crystals' best temperature. **Bursts doubled** last 200 ms.
- **3,000 motes fare alike.** Over 10 hours on the usual board, the busiest 1% spent 151, 163 and 151 mJ. They spent 160, 178 and 157 with replies 10 ms late, and 157, 172 and 157 with all seven doubled. All readings sealed in time, and every promise was kept.
