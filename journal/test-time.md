# The time that tests take

`make test` took nearly an hour on 2 cores, so a newcomer would not run it. It must take under 15 minutes there, with the set-up, and no test may be dropped or made easier.

## Where the time went
Each test was timed at 5b7ad6f, on a machine that had other work.

| | minutes of one core |
| --- | --- |
| installing | 1.2 |
| compiling the simulator | 4.6 |
| all 2,336 tests | 86 |
| of them the 1,509 quick ones | 2.5 |
| of them the 185 on a rival's protocol or link layer | 18 |
| the longest, a season of `audit/test_cases.py` | 3.9 |

## Options
| | |
| --- | --- |
| move only the rivals | leaves 68 minutes |
| move every test of `slow.txt` | leaves 2.5, but no real process, no flight and no season |
| shorten the seasons, or take fewer seeds | changes what the tests show |
| **move the rivals, and each test of over ten seconds but a few** | chosen |

The few that stay keep each part in `make test`: a torture's seed, a landslide, a partition, power cuts, a bench of daemons, a flight over them, a live mesh, and two
fuzzers. So does the planting of bugs that the checker must name, on the default protocol. `make test` no longer compiles, since a test in its own process runs the
source anyway. `.ci/run` compiles while `make test` runs, and `make test-long` starts its longest tests first.

A test's target follows from one mark, so none can be in both or in neither. `.ci/run` still compares what the two runs report with all that pytest collects
(`tests/tally.py`). That also catches a skip, and a target whose selection was edited.

## Measured
Each run is from a fresh clone, pinned to cores that other work also used. The load is that of all 32 cores.

| | commit | cores | load | minutes |
| --- | --- | --- | --- | --- |
| `make test`, with the first list | f1fea48 | 2 | 14 to 44 | 12.0 |
| `make test`, with six more tests moved, and without Chromium, tshark, GDAL and Prometheus (21 skipped) | ad338c5 | 2 | 11 to 32 | 10.2 |
| `make test`, with all those programs, and about 100 newer tests | 967ce87 | 2 | 14 to 35 | 12.0 |
| `.ci/run` | f1fea48 | 4 | 11 to 44 | 24.8, of which 17.0 in `make test-long` |

In that order 2, 3, 1 and 4 tests failed in those runs, on rules and pages that were being changed then. They ran to their ends or failed early, so the times may be a little short.

The first list was made from times on 32 cores, and was too hopeful for tests of many processes. The README's walk-through took 43 s there, and 79 s on 2.

From a fresh clone on 2 cores of a busy machine, `make test` took 12 minutes 32 seconds with its set-up, for 2,266 tests. `.ci/run` took 9 minutes 27 seconds on 32 cores, for all 2,609. Both were shortly before 0.2.0.

## Release 0.4.0
The tests had more than doubled in number. Both runs are from a fresh clone, on two cores that other work shared.

| | commit | load | tests | minutes | of the processor |
| --- | --- | --- | --: | --: | --: |
| as they were | 6f9c7223 | 18 to 680 | 5,974 | 52 | 84 |
| with about 105 functions of over ten seconds, and `device/test_lost_records`, moved | 3a03e2a1 | 30 to 160 | 5,654 | 32 | 49 |

**So the 15 minutes are missed** on a busy machine, and no quiet one was tried. Most tests that share a costly fixture stayed, since `make test-long` deals neighbours to different workers, and each would build it.

## Marks, and a tour
`make test` took about half an hour on two cores, where ten minutes were wanted. Two lists of names said which tests were slow or long, and 5,240 tests were in neither. Those alone took 23 minutes of one core.

| leave out each test that takes, with all its cases, over | functions left out | seconds of one core that remain |
| --- | --: | --: |
| 5 s | 59 | 607 |
| 2 s | 124 | 419 |
| **1 s** | **262** | **220** |
| 0.5 s | 422 | 105 |

The lists became marks on the tests. `make test` now runs the unmarked tests, and about two dozen slow ones marked `tour`, which were chosen so that each part and each promise is tried once.
Two seasons of `test_seasons.py` were first among them, but took 125 s. Smaller runs of a landslide and a partition took their place. No test was dropped: `make test-long` runs all the rest.
