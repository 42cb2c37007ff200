# A whole mote under MicroPython

## The problem
[The gauges](processor.md) existed, but 50 files could not be imported on a board, and only the link layer and the store had run there, each under a stand-in.
The first count of the round of pages at 3,000 motes gave 1.64 million bytecodes an hour for a mean mote and 3.08 for the busiest 1%. That is 108 mJ, where the whole target is 130.

## Named tuples
Most of the 50 had named tuples or dataclasses. MicroPython compiles those, but drops the annotations, which are the only place where the fields are named.

| option | |
| --- | --- |
| plain classes, as the link layer has | five more lines for each of about 70, and the drone, the exports and the fuzzers use them as tuples |
| `NamedTuple("Hello", [...])` | no defaults, docstrings or methods |
| a table of fields, made by the build | the least source, but the board would then run something that nobody reads |
| **`@named("flags roster_version links")` on each** | chosen. The names stand twice, and CPython checks at import that they agree. No caller changed |

The stand-in was first a plain class with comparisons. `(1, 2) <= name` then failed in a replay, so it is a subclass of `tuple`. To make one costs a board about 15 bytecodes a field, which the meter does not see. None is made for a frame of the round.

The drone's side of batches and visits, the decoders and the 64 KB table of products moved to files that no board needs. A row of the outer code now comes from `combine` alone, by doubling, and `absorb` left the native interface.

## What the replays found
Every one of these compiled, and passed the check of imports.

| | now |
| --- | --- |
| `int.bit_length`, `deque(maxlen=)`, `Random.sample` | the check of the sources names such methods, without MicroPython |
| `bytes(True)`, and `tuple[...]` in an alias | mended. Only a replay finds them |
| the refill sorted its peers by a key with ties, and asked another neighbour than under CPython | `stably_sorted` |
| `ruff --fix` put `deque(maxlen=)` back | that rule is off for the mote's files |

Floats never differed, even `lgamma` in the seal's bound. Both Pythons used one kind of processor and double precision, so that says little of a board's own library.

The test's mesh has 14 motes. Their traces together ran 82% of the statements in the functions that a board has. Most of the rest are for the ideal radio, for hosts, or for a flash full of pending readings.
The test replays three of them. Twelve of another seed were replayed once, with no difference.
Recording was 38% of the test's time until traces became MessagePack, whose reader the small host needed anyway.

## The small host
`micro/host` speaks the co-processor's protocol, and has a file for its flash. The daemon's own port could not be used: it rests on msgspec, and on files beside the flash.
The two share the mote and the credit for the drone. The small host keeps no record of its clock's lead, so after a reboot it marks its readings as in doubt until the next visit.

## The heap
The 64-bit build has the code in its heap, where a board would have it in ROM.

- The imports alone failed in 600 KB, although only 490 KB of them last. Garbage lay between the lasting parts. A collection at every 2 KB during the imports cured that.
- A busy mote then failed on the replayer's own record of a train, of 6.8 KB. Long records are now read in parts.
- What fails first now is a message of the round, of about 4 KB, with some 70 KB free. A collection whenever a quarter of the free heap has been used did not visibly help.

