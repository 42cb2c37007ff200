# Decoding at once

**Problem.** `frostline decode` of the calm season's window took 0.8 s from 64 answers and about 3 s from 920. The
`raptorq` package decodes as many bytes in 0.1 s. Timing each stage showed that elimination was the least of it: the
time went on Python objects, one for each of 700,000 rows and several for each of 39,000 readings.

## Result
`python -m benchmarks.decode_speed RUN` (it needs `pip install -e '.[bench]'`), on a simulated run of
`scenarios/calm.toml`. Two sets of nine turns, on a 32-core Xeon with a load of about 90, so the best times say most.
The command is a whole process, with its bytecode cached; the peers are calls on data already in memory.

| | best | medians of the two sets | worst | best against raptorq's best | memory |
| --- | --: | --: | --: | --: | --: |
| raptorq, 48 blocks of 800 × 64 bytes, 40% lost | 0.094 s | 0.156, 0.156 | 0.218 | 1 | |
| zfec, the same bytes in blocks of 32 | 0.021 s | 0.034, 0.023 | 0.053 | 0.2 | |
| `frostline decode`, 64 answers | 0.39 s | 0.51, 0.46 | 0.77 | **4.2** | 45 MB |
| 920 answers | 1.28 s | 1.62, 1.43 | 3.22 | **14** | 163 MB |
| 3,000 answers | 3.49 s | 4.13, 5.29 | 6.92 | 37 | 449 MB |

Each gave back all 37,681 readings sealed in the window. The bounds were 20 and 60 times. **The aim of matching raptorq
was not reached.** Its time hardly depends on the loss (0.094 to 0.103 s from 10% to every source symbol), except that
with none it takes 0.022 s.

## What paid
Each was timed as it was made, most on synthetic answers and all before batches came to carry syndromes of their tags.

| change | before | after |
| --- | --: | --: |
| Check every row against the solution in AVX2, not SSSE3 (920 rows) | 267 µs | 153 µs |
| Write `readings.csv` with format strings, not the `csv` module | 160 ms | 47 ms |
| Keep each source's key, and take a reading apart in one pass | 188 ms | 136 ms |
| Unpack a batch by stretches of bytes, not byte by byte | 45 ms | 25 ms |
| Import only the command that is run (start-up) | 76 ms | 56 ms |
| Pile rows in lists, not in a growing byte array (920 answers, best of nine) | 1.46 s | 1.32 s |

The first step was a short way through a batch that nobody disputes: one kernel solves it, and another
holds *every* row against the solution. If all fit and the digest verifies, no other content can fit them, so the
[search](pollution-search.md) would find just that. Anything else goes to the search as before. So a liar is still
named wherever its file comes. On 20,000 random mixes of honest and hostile files, the decoder's whole output was the
same with the short way as without, and a million cases of the answer fuzzer found nothing.

## What did not
- Turning off the garbage collector: 0.410 s against 0.406 s with it on.
- Sorting rows into piles with `map` and `struct` in place of a loop: 0.39 s against 0.47 s for 920 answers, which was
  too little for how it read.
- Checking only a sample of the rows, or stopping at full rank, was not tried. Either would let a liar go unnamed.

## What is left
Milliseconds, from the quickest timing of each stage:

| | 64 answers | 920 answers |
| --- | --: | --: |
| starting Python and `click` | 56 | 56 |
| each file's tag and table | 20 | 289 |
| sorting rows into piles, and motes' own readings | 24 | 443 |
| **solving, and checking every row** | **19** | **162** |
| unpacking batches and checking each reading's tag | 90 | 133 |
| naming each reading and keeping it once | 71 | 122 |
| writing the CSV files | 53 | 78 |

The part that raptorq also does takes a fifth of its time. The rest is authentication and 39,000 rows of text, at a
few microseconds a reading, with no one hot spot. Matching it would mean moving the formats into C, and starting the
process would still take more than half of its time. For many answers, a faster tag on the files would pay
(a file takes 238 µs in BLAKE2s, 146 in BLAKE2b, and 80 in SHA-256 on a processor that has it), but it changes their format.
