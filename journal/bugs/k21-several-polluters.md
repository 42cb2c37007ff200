# K21: a few false shares kept a bare quorum from decoding

**Who found it.** The project's own benchmark of [pollution](../thin-shares.md#pollution). It is mended in part.

**How it showed.** With 16 of 920 motes giving related false shares of one batch, 1 seed of 10 decoded. No value was wrong.

**The cause.** A decode takes 333 motes, so a random choice is hardly ever clean. Errors were located only while they were unrelated, and no more than a sum has bytes.

**The fix.** The outer code is a Reed-Solomon code, and the method of Welch and Berlekamp needs no whole symbols. Multiplying each sum by a polynomial that is zero at the polluted rows leaves a true sum of a longer batch.
One elimination finds that polynomial, and the rows where it is zero go last. The digest still judges the result.

`python -m benchmarks.thin_decode pollution --seeds 10`, with 920 shares:

| pollution of one batch | 16 motes | 60 | 80 |
| --- | --- | --- | --- |
| unrelated, as recorded before | 4 | | |
| related, as recorded before | 1 | | |
| either, now | 10 | 10 | 2 |

**Still open.** The method finds rows, not motes, and each takes 19 spare sums. 138 scattered polluters reach about 84 of the 125 rows, and the rest then have too few sums to decode.
Within a row the weights are a random code, for which only guessing is known. Surveys with few spare rows gain less, and those whose code is over GF(65,536), or gives a mote several rows, gain nothing.
So many false shares take stolen keys, which the promises leave out.

**The tests.** `tests/drone/test_several_polluters.py`, and `tests/known/test_many_polluters.py`.

**What it cost.** Nothing without pollution. A case of the benchmark that cannot be decoded takes about a second in all.
