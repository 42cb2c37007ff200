# Thin shares

**Problem.** A mote stored a whole symbol of every batch with its 37 coefficients: 2,630 bytes an hour at k = 800, where "any 920" needs 56. So the flash held 81 hours, and a late flight lost sealed readings.

**Choice.** Cut a row's symbol into slices, and store a few sums of them whose weights come from a seed. [docs/seal.md](../docs/seal.md#thin-shares) has the code and its proof.

Times are of one core, on a machine that other work kept about three quarters busy.

## What it stores
On the simulator, 3,000 motes on the ideal radio with random payloads. Bytes are those of the pages' entries on flash, for each 800 readings sealed. `frostline check` found no breach in any, though it judged no archive.

| run | slices, sums | bytes an hour | of which sums, and shares' heads | motes needed at random | largest blind set found | bound |
| --- | --- | --: | --: | --: | --: | --: |
| 24 calm hours | 18, 2 | 206 | 183, 6 | 334 | 874 | 896 |
| 4 hours, 600 dead from the start | 18, 3 and 4 | 336 | 283, 18 | 226 | 263 | 274 |
| 3 hours, `quorum = 300` | 6, 2 | 588 | 514, 23 | 114 | 262 | 290 |
| 6 hours, 300 motes, k = 80 | 12, 3 | 208 | 181, 7 | 37 | 75 | 80 |

By itself, dropping the coefficients saves 37 of 145 bytes a batch. Slicing turns the other 108 into 12. One head for a whole page, with runs of widths, takes 5 or 6 bytes where each of 16 batches had a name of 9.

## How many slices
The first three cost the same flash. Times are for one page of 16 batches.

| slices, sums | bytes a batch | motes a row, with 0 and 153 absent | most absent that can seal | solve from motes at random, ms | from whole rows, ms |
| --- | --: | --- | --: | --: | --: |
| 9, 1 | 12 | 22, 18 | 310 | 3.3 | 1.5 |
| **18, 2** | 12 | 24, 20 | 460 | 7.7 | 4.6 |
| 27, 3 | 12 | 24, 20 | 500 | 20.6 | 4.4 |
| 27, 2 | 8 | 24, 19 | 270 | 14.1 | 3.5 |

27 slices buy 40 more absent motes for nearly three times the drone's work, so a root goes up to 18. With two sums they would need 500 motes at random, and the aim was 370.

The plan was to keep 18 slices and add a sum when motes are absent, which is a step from 12 bytes to 18. Fewer slices are finer steps, and decode faster: 14 bytes serve 500 absent, and 16 serve 550. So the root chooses both.

**Weights are never zero.** Every share then has weight on every reading, so promise 1 needs no spare holders, and one slice of one row is an exact MDS code. That is what lets six motes seal. Putting 1 in the place of a zero would have doubled one value's chance, and cost a bit of the eight that each sum gives the bound. So zeros are skipped.

**What a mote overhears is thrown away,** since the drone could not know its weights. That is the price: a random set needs 334 motes, not 41.

**Small quorums gain least.** With any 7 of 3,000, slices leave too much to chance, and a mote stores the whole 108 bytes of a batch of one reading.

## The decoder
| one page | from motes at random, ms | from whole rows, ms |
| --- | --: | --: |
| one dense elimination of 666 unknowns, in C | 16.8 | 57.9 |
| row by row, then densely what is left open | 7.7 | 4.6 |

A flight cannot afford a dense elimination for each answer to "would this add rank?". So a sum is held against its own row's, and the whole is solved only when the count says that it may be enough. If it is not, six vectors of the null space judge what comes next.
With one row a mote, a flight then fetches at most 2% more than it must. With twelve it may fetch a quarter more, since rows overlap and only the whole system knows.

`python -m benchmarks.thin_decode speed`: 720 hours, 576,000 readings, the whole `frostline decode` process, median and range of three. Every reading came back.

| | seconds |
| --- | --: |
| 370 answers | 24.7 (21.2 to 25.1) |
| 920 answers | 29.0 (27.5 to 30.7) |
| 370 answers, while 600 motes die (`--dead 600`) | 28.9 (28.0 to 32.7) |
| raptorq, with as many payloads in memory and no checks | 2.7 (2.4 to 2.8) |

Solving is about a quarter of that. The rest is Python for each share and each reading. Parsing a head only when it differs from the last took about a sixth off the time for 920 answers.

## Pollution
A decode takes 333 motes, not 37, so a random choice of them is hardly ever clean, and the [earlier search](pollution-search.md) would not do. Errors are located instead, as the motes whose sums cannot take part freely in the dependencies of whole sums.
That finds as many unrelated errors as a sum has polluted bytes. Then come runs of rows, since a false frame pollutes a subtree; then leaving out each doubted mote, which is certain against one polluter; and then random orders.

`python -m benchmarks.thin_decode pollution`: one page, 920 shares with the polluters' first, ten seeds. A success names exactly the polluters.

| pollution | polluters: successes |
| --- | --- |
| whole shares | 1, 30 and 90: 10 each. 140: 1 |
| one batch, unrelated | 1, 4 and 8: 10 each. 16: 4 |
| one batch, multiples of one error | 1 and 4: 10 each. 8: 8. 16: 1 |
| one batch, in a subtree | 90, 300 and 450: 10 each |

**This is weaker than with whole codewords,** where 138 scattered polluters of 920 were always overcome. A mote that is caught in one page goes last in all the others, which helps unless each page has new ones. A batch that is not found is reported, and never gives a wrong value.

## The adversary
The greedy search on all 666 dimensions is too slow for a month. A hyperplane that holds 36 rows leaves only 18, so the adversary takes the fullest rows and searches the other motes' weights there.
At first it took single sums, as it takes codewords, and found 867 motes where 872 are blind for certain. It now also takes whole motes.

It must catch motes that share their seeds. With seven seeds among 300 motes, every random set and every shape decodes, and only the adversary finds that three of the seven kinds are blind together (`tests/audit/test_thin_runs.py`).

Of more than 160 pages it attacks the 80 that are weakest by their rows and absentees, and 80 at random. Its quorums are then decoded on all.

## Trailing zeros
A byte that is the same in all a batch's readings was already written once. That left a byte for each zero and a mask of ten, and saved nothing once one long payload joined short ones. A batch is now trimmed where that is shorter.

| payloads, in bytes | before | trimmed |
| --- | --: | --: |
| one of 8 | 97 | 32 |
| 53 of 8 | 945 | 883 |
| 52 of 4, and one of 64 | 3,857 | 791 |
| 53 of 64 | 3,857 | 3,857 |

A batch still closes at 53 readings and has 37 symbols, so short payloads make frames shorter and not fewer. Readings on their way up to a batch still carry their zeros.

## A month's decode, with two pages an hour
`python -m benchmarks.thin_decode speed --pages 2`, on an idle AMD EPYC, three runs of each commit in turn. All 576,000 readings came back each time.

| seconds | 45d1ef86 | 2e88e5ba |
| --- | --: | --: |
| 370 answers | 26.4 (24.1 to 28.7) | 23.5 (21.6 to 25.1) |
| 920 answers | 35.8 (33.9 to 36.3) | 31.4 (31.2 to 33.5) |
| raptorq, in memory and with no checks | 1.6 | 1.7 |

Two small changes followed. They were timed on five days from 920 answers, with the three versions sharing one core, four times.

| change | gain by itself |
| --- | --: |
| an answer's items are parsed once, not once for shares and once for copies | 1 to 5% |
| rows of 16 to 31 bytes use the shuffles too, as two halves that overlap. A share has 18 weights, and 18 of them are absorbed in 9.3 µs, not 12.9 | 0 to 2% |

The compiled build would save about a quarter more. `decode` does not use it, since a survey team does not build it. The rest of the profile is flat.
