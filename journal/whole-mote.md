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

It passed its test of a few hours. Then, in a recorded history of 16, a visit killed three of eight motes: a reply of 4 KB was built as one string, and the heap had no such stretch free.
Messages now go out and come in by pieces, and the same history broke no promise.

## The heap
The 64-bit build has the code in its heap, where a board would have it in ROM.

- The imports alone failed in 600 KB, although only 490 KB of them last. Garbage lay between the lasting parts. A collection at every 2 KB during the imports cured that.
- A busy mote then failed on the replayer's own record of a train, of 6.8 KB. Long records are now read in parts.
- What fails first now is a message of the round, of about 4 KB. A collection whenever a quarter of the free heap has been used did not visibly help.

| KB, by `python -m micro heap`, on three of 3,000 motes over 12 hours | code | most that the mote holds | least heap that runs |
| --- | --: | --: | --: |
| two usual motes | 455 | 102 and 146 | 616 and 672 |
| the busiest | 455 | 181 | 728 |

**So the target of 600 KB is missed.** Release 0.3.0 needed 1,280. In an earlier count, a busy mote held 24 KB of receipts in a dict, 22 KB of batches, and 37 KB of what it knew of its neighbours. Those are what to pack next.

## The size
**The target of 150 KB is missed too.** The compiled files come to 237 KB, where 0.3.0 had 280. The link layer is 64, the round 59, formats 35 and the store 25.
Dropping line numbers would save 6%, and cost a board its tracebacks. A search for functions that no mote calls found about 150 lines, most of them the parser beside its packer. They stayed.
Only fewer rules would close the gap.

## Bytecodes
Coding and the bound were expected to matter, since rows of the field had been 35% of a busy mote's work. Under the round of pages they were about 1%. The link layer was 72%.

| thousands an hour after the first, at 3,000 motes on rough ground | mean mote | busiest 1% |
| --- | --: | --: |
| the round of pages, untuned | 1,637 | 3,082 |
| packed integers in C, by itself | −42 | −71 |
| timers find the first deadline by `min`, by itself | −14 | −30 |
| no look at the flash's segments unless something has expired, by itself | −5 | −8 |
| with the first work on the link layer and the round's messages | 724 | 1,382 |
| the two loops over sets of places, which then went into C | 19 | 95 |
| with the tuned round; hours 2, 4, 6, 8 and 10, on two samples of usual motes | 380 and 473 | 769 |

Skipping the checks for a next key and for expiry gained 6,000 of 297,000 at 300 motes. One call of the kernel for each sum gained 4,400 on one busy mote, and allocates up to 4 KB where a mote is due many rows.
The search for the bound takes 282 logarithms where it took 1,170, with equal results in 30,000 drawn plans. To choose a plan still takes an owner 67,000 bytecodes, and it may choose several times as it closes a page.

Over all 12 hours, with the boots, the figures are about **0.53 and 0.94 million**. Over 50 hours of 1,000 motes they are 0.37 and 0.62. Each is one run, of seed 1, a little before the round's last tuning.

A call that brings a frame takes 2,200 bytecodes at the median, 2,900 for 90% and 4,000 for 99%, so **the target of 3,000 for 99% is missed** at this size.
But sealing no longer suffers, where it could be tried. Each of these is one run of four hours:

| | µs a bytecode | sealed | minutes for 99% | radio, mean and busiest 1%, mJ an hour |
| --- | --: | --: | --: | --- |
| 100 motes | 0 | 101 of 108 | 23 | 106, 177 |
| | 3.5 | 102 of 108 | 22 | 102, 160 |
| 300 motes | 0 | 298 of 320 | 29 | 68, 126 |
| | 3.5 | 298 of 320 | 29 | 69, 117 |

### What the meter leaves out
The amounts are counted, on the three busiest motes. The prices are guesses for a Cortex-M4, on which a bytecode is 150 instructions.

| native work in an hour | amount | instructions each | as bytecodes |
| --- | --: | --: | --: |
| BLAKE2s, blocks | 1,960 | 1,500 | 20,000 |
| `combine`, bytes | 1,024,000 | 8 | 55,000 |
| CRC-32, bytes | 59,000 | 8 | 3,000 |
| packed integers, bytes | 2,700 | 30 | 500 |

That is 2.7 mJ, or a tenth more. An earlier count of usual motes gave 0.5 mJ. Garbage collection is not priced, nor what doubles and long integers cost a 32-bit board beyond the usual bytecode.

## The meter
It played a run twice, and counted every hour of 146 motes. Now a pilot of 6% of the hours picks the sample, the run itself records it, and ten hours are counted.

| 1,000 motes, 50 hours; the run alone takes 438 s | more seconds of a core | busiest 1% with the processor, mJ |
| --- | --: | --: |
| played twice, and every hour counted | 1,368 | 113.1 |
| a pilot | 78, and 322 of counting, which spreads over the cores | 116.8 |
| the same, with the new estimate | | 113.2 |
| the new estimate alone | 0 | 112.5 |

**A wrong guess:** that the first hours show the busiest. The load moves, and the pilot's sample had 3 of the true 10 there, and 3 of 30 among 3,000. So most of the busiest are estimated, and scaled by motes that are about as busy.
`benchmarks.processor --twice` counts the true ones. To record all motes would take tens of gigabytes.

That made the estimate matter. With the frames sent as a term, and with long frames costing less, the median mote of each run is within 5% at 60, 1,000 and 3,000 motes. An owner may be 37% too low.
It was fitted to these same runs, so the last two rows flatter it.
