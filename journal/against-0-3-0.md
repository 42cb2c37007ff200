# The candidate against 0.3.0, in 24 weathers

**Method.** `python -m benchmarks.weathers play --small`, with `--only weathers`, plays 24 weathers (12 rough, 12 harsh) for 14 hours on a small basin: 300 motes, k = 800, the board's radio. Release 0.3.0 (`a1ef43ab`) and the candidate (`959168a9`) took turns on one 32-core machine, once for each of the untuned seeds 301 to 303. The candidate's benchmark drove both, with `--python` naming each commit's own build. So each commit's promises were judged by its own checker.

Pairs are rough, harsh. Minutes and mJ are for fair weather.

| commit | seed | weathers of 12 that keep promise 7 | other promises breached | minutes for 99% | mean mJ | busiest 1% mJ | wall seconds |
|---|---|---|---|---|---|---|---|
| 0.3.0 | 301 | 10, 9 | none | 59, 59 | 84, 100 | 142, 195 | 250 |
| 0.3.0 | 302 | 10, 10 | none | 58, 59 | 77, 89 | 124, 172 | 218 |
| 0.3.0 | 303 | 10, 9 | none | 56, 58 | 81, 100 | 133, 219 | 210 |
| candidate | 301 | 12, 11 | none | 31, 32 | 84, 92 | 186, 194 | 95 |
| candidate | 302 | 12, 12 | none | 31, 34 | 80, 90 | 142, 169 | 92 |
| candidate | 303 | 12, 10 | none | 31, 33 | 82, 91 | 155, 193 | 113 |

The candidate keeps promise 7 in 69 of 72 runs, and 0.3.0 in 58. The candidate breaks it in harsh fog on seeds 301 and 303, where 0.3.0 keeps it. Both break it in the harsh landslide on seed 303. In rough fair weather the candidate's busiest motes spend 15 to 31% more.

**Where the candidate is below 0.3.0.** Figures are the percentage of all readings sealed in 90 minutes, 0.3.0 first, compared to one decimal. Yield is given only where it fell.

- Seed 301, harsh burst: 88.7 to 86.1.
- Seed 301, harsh landslide: yield 99.2 to 98.8, though the share rose from 36.9 to 91.2.
- Seed 301, rough landslide: 99.4 to 98.2, and yield 98.9 to 98.8.
- Seed 301, rough snow: 99.9 to 98.7.
- Seed 302, harsh blackout: 95.9 to 95.2.
- Seed 302, harsh burst: 91.8 to 91.0.
- Seed 302, rough blackout: 95.9 to 95.5.
- Seed 302, rough burst: 91.3 to 91.2.
- Seed 302, rough snow: 100.0 to 99.9.
- Seed 303, harsh fog: 84.8 to 75.5.
- Seed 303, rough burst: 94.0 to 90.4.
