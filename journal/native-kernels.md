# Native row kernels

**Problem.** The simulator absorbs, expresses or tests about a million rows a survey hour at 3,000 motes, and
the decoder checks 1.3 million for a quorum. In plain Python a call costs 8 to 57 µs, although each row
operation is already one `bytes.translate` and one integer XOR.

**Choice.** Three stateless kernels in C (`combine`, `absorb`, `lacks`) over `bytearray`s that the Python `Basis`
owns. A basis written wholly in C would save a Python call each time, but there would then be two of the class
to keep alike; it was not built. Products come from shuffles where the processor has them, chosen at run
time, and from a table otherwise. The figures below are for SSSE3. [decode-speed.md](decode-speed.md) later moved
to AVX2, added two kernels for whole batches (`solve`, `misfits`), and replaced the synthetic `speed` benchmark.

`python -m benchmarks.kernels` and that `speed` benchmark, width 28, symbols of 76 bytes, on a shared 32-core Xeon.
Ranges are over all the runs made.

| | plain | native |
| --- | --- | --- |
| absorb, from empty to full | 17.2 to 17.7 µs | 0.64 to 0.79 µs |
| express, at half rank | 8.3 to 8.4 µs | 0.72 to 1.46 µs |
| lacks 4 vectors, at half rank | 56 to 58 µs | 0.77 to 1.57 µs |
| mix, at full rank | 14.8 to 15.5 µs | 0.40 to 0.45 µs |
| `frostline decode`, 39,200 readings from 64 answers (47 MB) | 2.6 s, one run | 0.76 to 0.85 s |
| from 920 answers (179 MB) | 19.6 s, one run | 3.4 to 3.7 s |
| from 3,000 answers (496 MB) | not run | 10.7 to 11.4 s |

The answers are synthetic, with every mote holding a codeword of each of 1,400 batches.

**Keeping the twins alike.** Rows are kept in reduced echelon form and ordered by pivot, so there is only one
right answer, and a simulation cannot depend on which twin ran. The tests hold both against a textbook
elimination, and against each other at every row length up to 139. They also passed once under the address and
undefined-behaviour sanitizers. `FROSTLINE_PLAIN=1 make setup` on a fresh clone, or a failed compile, leaves
the plain twin.
