# Fit for a small board

## The problem
A trial of the mote under MicroPython, on an emulated Cortex-M, peaked at 91 to 118 KB of heap and met three obstacles. The boot held the whole log in RAM. The batch's shape and the seal's bound took
billions of instructions. Behaviour depended on the order of sets. That trial was not repeated: all figures here are CPython's. [docs/porting.md](../docs/porting.md#the-whole-mote-under-micropython) has the present ones.

## The benchmark
To simulate 3,000 motes until their flash is full would take 40 minutes on the ideal radio, and nearly two hours on the one that sleeps. So `benchmarks/board` records 2.3 hours, and fills the flash of one mote in its replay.
It checks that the mote still sends the same frames. The first two ways of dating the made-up rounds ended in "the flash is full", as the mote rightly evicted none of them.

Both columns replay the same traces, with the caches on, since the old mote searched for its shape at every use without them. Each is the worst of two motes on two radios.

| | before | after |
| --- | --- | --- |
| peak heap in a boot | 281 KB | 166 KB, of which 158 KB stay |
| the boot | 33 to 48 ms | 8 to 9 ms |
| flash read by the boot | 508 KB | 760 KB |
| the first call of a visit after a boot | 3.7 to 6.3 ms, 552 KB read | 0.5 ms, 260 KB read |
| peak heap in a round | 599 KB | 592 KB, or 241 KB without caches |
| table of CRC syndromes, made at import | 213 KB | none |
| `lgamma`s for the shape, at 3,000 and 30,000 motes | 206,034 and 525,249 | none; 5,856 and 6,774 in provisioning |
| `lgamma`s for one bound, at 3,000 motes | 11,934 | 258 |
| `lgamma`s to choose a share, calm and at worst | 35,598 and 48,153 | 774 and 1,050 |

## The order of sets
| option | |
| --- | --- |
| play a seed with sets that iterate backwards | It finds only what that seed reaches, and set displays and `keys() - other` cannot be patched. |
| forbid sets | Most are only asked what they contain. |
| **check the syntax trees against mypy's types** | It covers every line, in 3 s. Chosen. |

It found nine places, and a search for the word `set` missed one of them, a difference of two dicts' keys. Five were the peers that are owed a batch, which decided the order of bursts and probes.
Peers are now served in the order of their ids. That changed all twelve digests of `benchmarks/digests.py`, as it had to.

## The seal's bound
| option | |
| --- | --- |
| a table by the number of motes and the share | Rounded to the safe side it gives up margin, of which there are 13 motes at 3,000. It must also cover every roster that upkeep can make. Not built. |
| **the same inequality, with a short search** | The same results from a 46th of the work. Chosen. |

The cost was never in the inequality. The old code tried each number of motes in turn, for each of 37 cases. Now it starts with the case that is usually worst, and asks of each other only whether it is worse still.
The search ends only at a number that the inequality rules out, so it is safe whatever it skips. A test holds it equal to the plain computation in 1,500 drawn cases.

That made the shape cheap too. It is provisioned all the same, since all motes must agree on it whatever their floating point.

## The boot
Reading a block at a time was easy. The index was the second place where a boot held all the log: it entered every round on flash, and only then evicted down to 320. A small survey has thousands.
To evict at each new round would be wrong, as compaction can leave a round's outcome before its codewords, and the outcome decides what goes first. So the boot takes 320 more, reads the outcomes in a pass of their own, and then evicts.

## What else the benchmark showed
- **Caches were 60% of the peak heap.** They are for the simulator. Without them the root's busiest hour took 217 ms where it had taken 24, nearly all to raise field elements to powers one at a time.
  A row of the outer code now comes from logarithms, or by doubling in the larger field, and that hour takes 33 ms.
- **The first scrub after a boot read every codeword again.** The boot now leaves its checksums of the blocks.
- **A table of 1,632 syndromes** mended single flipped bits. Stepping the CRC backwards needs none.
- **Addresses of codewords are 96 KB of the 147 KB at rest.** That is the price of CPython's integers and dicts, and an array would take 6 KB. It is left to a port, whose integers are small.

None of these changed a digest.

## The 64 KB was not honest
The sum allowed 3,072 bytes for small tables, and a test only kept each under 192 entries. Listed one by one they came to 5,780 bytes, where the largest surveys had 3,336 to spare. That was after three got caps:

| table | was | now |
| --- | --- | --- |
| searches that a helper holds until their turn | up to 64 frames, 7 KB, hidden in timers | 8 |
| times of a mote's Joins | no cap | the last 32 |
| readings forwarded to the parent | 4 KB, uncounted, kept to the round's end | let go before any codeword comes |

Halves of copies are now refused if they are longer than half a codeword. The cap on codewords' addresses was false as well: it took every batch to be full length, and readings that share their bytes make shorter ones.

No cap that bears on sealing was lowered. The room came from counting three large tables more closely:

| table | was | now | because |
| --- | --- | --- | --- |
| own readings | 6,360 | 4,920 | an age of one window takes 18 bits, not 30 |
| rounds | 8,200 | 7,760 | only the block of an outcome is ever used |
| codewords' addresses | 4,293 | 2,184 | only the block is kept, and own readings share the flash |

The last is a real cost to a port, which must scan a block to read a codeword. Whole addresses would take 4.4 KB more, and the sum would pass 64 KB.

A wrong guess: three runs with fading links never had more than two searches waiting, so the cap was first four. An aimed torture seed had five, which its digest showed.
