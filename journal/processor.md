# Counting the processor, and running under MicroPython

## The problem
The energy figures were the radio's alone, and a mote thought in no time. A trial under MicroPython, through a transform of the source, put the processor at about as much as the radio.
The store and the round were about to be written anew, so the gauges came first. [docs/porting.md](../docs/porting.md#the-whole-mote-under-micropython) has the present figures.

## Typed source on both Pythons
| option | |
| --- | --- |
| strip annotations and rewrite named tuples in a build step | what runs is then not what is read and tested |
| a module of the project's own, from which all typing is imported | an unusual import in every file |
| **the usual imports, and stand-ins on the board's path** | chosen. MicroPython never evaluates an annotation, so `typing` is 35 lines |

Two modules are replaced whole on a board: the native primitives, and the two orders that MicroPython does not keep. Under CPython they are the library's own, so seeded runs stay as they were.
The twins are plain Python. C through `ffi` would be quicker, but would need a compiler for the tests, and would be no nearer to a board's driver.

## The meter
Tracing costs about 0.5 µs a bytecode, the compiled build has none to trace, and who was busiest is known only at the end.

| option | |
| --- | --- |
| count all motes as they run | by that rate, 40 minutes for an hour of 3,000. Kept only for `bytecode_us` |
| record all, and replay the busiest | a busy mote's trace is 5 MB for 12 hours, and every run would pay |
| **play the run again, with a sample recorded** | chosen. An ordinary run pays nothing. On 8 motes the total equals that of counting in place, to the bytecode |
| estimate from the frames | for the motes and the runs that are not counted |

The estimate is 430,000 an hour, 54 a byte sent and 5,150 a frame heard, fitted to 71 motes of 3,000 and 27 of 60. Its median error is 15% and 3% on those, and its worst 50% and 20%.
Fitted to the 3,000 alone it was 40% too high on the 60. The frames do not show who works out rows of the outer code.

**A wrong guess:** that the 1.5% who seem busiest hold the true 1%. One of the 24 others proved to be among them, and the estimate ranks it about 110th. So 4% are now counted. The baseline was not counted again.

**A fault:** mypyc runs a generator expression to its end at once. So in a visit the compiled mote reads flash ahead of its frames, where the source reads between them, and its trace would not replay. A reply is now recorded when it has ended.

## Where release 0.3.0's bytecodes go
3,000 motes on rough ground and the board, seed 1, 12 hours. The busy are the 30 that seemed busiest, at 2.7 million an hour. The others are 24, at 1.5 million. A visit took 0.2 million.

| share | busy | others |
| --- | --: | --: |
| `gf256.powers`, for rows that a board cannot cache | 35% | 19% |
| `link_layers/` | 24% | 32% |
| `link/` | 13% | 20% |
| of which `prr_in` and `prr_out` | 4.3% | 7.3% |
| and `TxBudget.spent` | 1.5% | 2.0% |
| `time/` | 3.4% | 4.9% |
| `packing.py` | 2.9% | 4.3% |
| bytecodes of a call that brings a frame: median, 90%, 99% | 3,600, 14,000, 356,000 | 3,500, 10,000, 99,000 |

`csl` itself is flat: no function has over 2.2%. Nothing has been made cheaper yet. The first things to try are to keep each link's two estimates, and to hand the radio its order before any coding.

## Replies that take their time
100 motes on a rough reference basin, 27 readings an hour, `guided`, seed 1, four hours.

| µs a bytecode | sealed within 90 minutes, of 66 | radio, mean and busiest, mJ an hour |
| --: | --: | --- |
| 0 | 100% | 88, 137 |
| 1 | 100% | 93, 152 |
| 3.5, as estimated for an nRF52840 | **8%** | 392, 680 |

Only promise 7 broke. 20 motes sealed all 12 readings of their first hour in time at 3.5 µs, so a small mesh hides this. A longer `GAP` was not tried.

## `csl` under MicroPython
Named tuples became plain classes, and five dicts and four sorts now say that their order matters. The link layer no longer imports the round's messages or the store.

- All 12 lines of `benchmarks.digests` stayed the same. On the board two were played, before and after, and stayed the same. 37 of the baseline's traces, with 179,064 calls, replayed without a difference.
- It costs 3.0% more bytecodes on a busy mote and 1.3% on a usual one. A named tuple was compared in C.
- All 30 motes of the replay's mesh then gave CPython's orders under MicroPython, floats and all.
- Not done: times are still floats and large integers, since rounding them otherwise changes every seeded run. A train's frames are still lists that are made as it goes.
- The first replay ran out of a heap of 300 KB at a reboot, in the replayer: it read 6 KB of random state while the old mote still cut the heap up.
